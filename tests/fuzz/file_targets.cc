#include <absl/strings/escaping.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "agent/state_file.h"
#include "client/handshake/token.h"
#include "fuzz/fixtures.h"
#include "fuzz/fuzz_target.h"
#include "net/crl.h"
#include "net/file_descriptor.h"
#include "service/cell_map_file.h"
#include "service/key_ring_file.h"

namespace sigedge::fuzz {
namespace {

constexpr std::string_view kCellMapText = R"([[cell]]
id = 0
name = "a"
region = "west"
partner = "b"
proxies = [{name = "proxy:0", zone = "x", addresses = ["192.0.2.1:1", "[2001:db8::1]:1"]}]
gateways = [{name = "gateway:0", zone = "x", addresses = ["192.0.2.1:2"]}]
stores = [{name = "store:0", zone = "x", addresses = ["192.0.2.1:3"]}]

[[cell]]
id = 1
name = "b"
region = "east"
weight = 1
proxies = [{name = "proxy:1", zone = "x", addresses = ["192.0.2.2:1"]}]
gateways = [{name = "gateway:1", zone = "x", addresses = ["192.0.2.2:2"]}]
stores = [{name = "store:1", zone = "x", addresses = ["192.0.2.2:3"]}]
)";

constexpr std::string_view kAuthorityPem = R"(-----BEGIN CERTIFICATE-----
MIHZMIGMoAMCAQICAQEwBQYDK2VwMAwxCjAIBgNVBAMMAWEwHhcNMjcwMTAxMDAw
MDAwWhcNNDkwMTAxMDAwMDAwWjAMMQowCAYDVQQDDAFhMCowBQYDK2VwAyEAaT84
4HaJyUkan/meoFj17t3aTGRFnIc/7ceKIGu30ASjEzARMA8GA1UdEwEB/wQFMAMB
Af8wBQYDK2VwA0EAoyNwmu2nrX2QVgWqc0NQMZow+g+fEMiHtVt34190+lRZvGz+
yxR+ypbaVACGsuQeNoUYtYxHdFKKMQ9etqisDA==
-----END CERTIFICATE-----
)";
// That authority's list with one serial number, in Base64.
constexpr std::string_view kCrlBase64 =
    R"(MIGoMFwCAQEwBQYDK2VwMAwxCjAIBgNVBAMMAWEXDTI3MDEwMTAwMDAwMFoXDTQ5
MDEwMTAwMDAwMFowFDASAgFeFw0yNzAxMDEwMDAwMDBaoA4wDDAKBgNVHRQEAwIB
ATAFBgMrZXADQQASCjN9BtndJch2ycE4p+yNzzkHUrIrHPhHh45Wh0ybZakNAQyQ
0xKx25l1cyuMn0s6Rsbx59aKkYFl16ksYzYN)";

class MemoryFile {
 public:
  explicit MemoryFile(ByteView contents) : descriptor_(memfd_create("input", MFD_CLOEXEC)) {
    SIGEDGE_CHECK(write(descriptor_.get(), contents.data(), contents.size()) ==
                  std::ssize(contents));
    SIGEDGE_CHECK(fchmod(descriptor_.get(), 0600) == 0);
  }

  [[nodiscard]] std::string get_path() const {
    return fmt::format("/proc/self/fd/{}", descriptor_.get());
  }

 private:
  net::FileDescriptor descriptor_;
};

Result<CellMap> decode_cell_map(std::string_view text) {
  return service::read_cell_map_file(MemoryFile(to_byte_view(text)).get_path(), "a");
}

FuzzTarget make_cell_map_target() {
  SIGEDGE_CHECK(decode_cell_map(kCellMapText));
  const auto test_input = [](ByteView input) {
    check_round_trip(to_string_view(input), decode_cell_map, service::format_cell_map);
    if (const Result<CellMap> map = decode_cell_map(to_string_view(input))) {
      for (const Cell* home : map->list_homes(HomeKey{1})) SIGEDGE_CHECK(home->weight != 0);
    }
  };
  return {"cell_map", test_input, {copy_text_bytes(kCellMapText)}};
}

FuzzTarget make_key_ring_target() {
  const Bytes seed_input =
      copy_text_bytes(fmt::format("# highest_key_id = 3\n# removed_key = 2 {0}\nactive_key_id = "
                                  "1\n[[key]]\nid = 1\nsecret = \"{0}\"\n",
                                  std::string(64, '1')));
  SIGEDGE_CHECK(service::read_key_ring_file(MemoryFile(seed_input).get_path()));
  const auto test_input = [](ByteView input) {
    const MemoryFile file(input);
    std::ignore = service::read_key_ring_file(file.get_path());
    std::ignore = service::load_key_ring(file.get_path(), net::NodeRole::kProxy);
    std::ignore = service::read_removed_fingerprints(file.get_path());
  };
  return {"key_ring", test_input, {seed_input}};
}

Result<std::shared_ptr<const net::CrlFile>> decode_crl(ByteView input) {
  return net::CrlFile::load(MemoryFile(input).get_path(),
                            MemoryFile(to_byte_view(kAuthorityPem)).get_path(), kStartClusterTime,
                            {});
}

FuzzTarget make_crl_target() {
  std::string der;
  SIGEDGE_CHECK(absl::Base64Unescape(std::string(kCrlBase64), &der));
  const auto authentic = decode_crl(to_byte_view(der));
  SIGEDGE_CHECK(authentic && (*authentic)->revoked_ids.size() == 1);
  const auto test_input = [revoked_id = (*authentic)->revoked_ids.front()](ByteView input) {
    if (const auto file = decode_crl(input)) {
      const auto& ids = (*file)->revoked_ids;
      SIGEDGE_CHECK(!ids.empty() && ids.front() == revoked_id && ids.back() == revoked_id);
    }
  };
  const std::string pem =
      fmt::format("-----BEGIN X509 CRL-----\n{}\n-----END X509 CRL-----\n", kCrlBase64);
  return {"crl", test_input, {copy_text_bytes(der), copy_text_bytes(pem)}};
}

// The input is both a token file and the claims of a token.
void test_token_file(ByteView input) {
  const std::string text(to_string_view(input));
  for (const std::string& contents : {text, "a." + absl::WebSafeBase64Escape(text) + ".b\r\n"}) {
    const Result<std::string> token = client::parse_token(contents);
    if (!token) continue;
    const Result<std::string> parsed_again = client::parse_token(*token);
    SIGEDGE_CHECK(parsed_again && *parsed_again == *token);
    SIGEDGE_CHECK(client::guess_token_identity(*token).size() < token->size());
    std::ignore = agent::find_token_owner(*token);
  }
}

}  // namespace

std::vector<FuzzTarget> make_file_targets() {
  return {make_cell_map_target(),
          make_key_ring_target(),
          make_crl_target(),
          {"token_file",
           test_token_file,
           {copy_text_bytes(R"({"iss":"i","sub":"sip:a@b"})"), copy_text_bytes("e30.e30.AA\n")}}};
}

}  // namespace sigedge::fuzz
