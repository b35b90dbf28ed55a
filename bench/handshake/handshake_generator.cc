// Offers handshakes to one proxy at a fixed rate, ignoring retry hints, and counts the results.
#include <ctime>
#include <list>

#include "client/driver/handshake_driver.h"
#include "crypto/system_random.h"
#include "protocol/timing.h"

namespace sigedge {
namespace {

void offer_handshakes(const SocketAddress& address, client::HandshakeOptions options,
                      double rate_per_s, double duration_s) {
  constexpr int kMaxStartsPerIteration = 64;
  net::EventLoop loop;
  std::list<std::optional<client::HandshakeDriver>> drivers;
  int offered_count = 0;
  int established_count = 0;
  int refused_count = 0;
  const auto start_handshake = [&] {
    ++offered_count;
    options.instance = {get_system_random().generate_array<InstanceId::kSize>()};
    const auto entry = drivers.emplace(drivers.end());
    entry->emplace(loop, address, options, Preamble{},
                   [&, entry](const client::HandshakeResult& result) {
                     if (result) ++established_count;
                     if (!result && result.error().retry_after) ++refused_count;
                     drivers.erase(entry);
                   });
  };

  const MonotonicTime start_time = net::read_monotonic_time();
  const auto read_elapsed_s = [&]() -> double {
    return std::chrono::duration<double>(net::read_monotonic_time() - start_time).count();
  };
  while (read_elapsed_s() < duration_s) {
    const int due_count = static_cast<int>(read_elapsed_s() * rate_per_s) - offered_count;
    for (int index = 0; index < std::min(due_count, kMaxStartsPerIteration); ++index) {
      start_handshake();
    }
    loop.run_once(1ms);
  }
  loop.run_until([&] { return drivers.empty(); }, timing::kHandshakeTimeout);
  fmt::print("offered={} established={} refused={} cpu_us={}\n", offered_count, established_count,
             refused_count, std::clock());
}

}  // namespace
}  // namespace sigedge

int main(int argc, char** argv) {
  using namespace sigedge;
  if (argc != 9) {
    fmt::print(stderr,
               "usage: handshake_generator ADDRESS SERVICE_NAME CERTIFICATE KEY AUTHORITY "
               "RATE_PER_S DURATION_S eager|wait\n");
    return 2;
  }
  const auto address = parse_socket_address(argv[1]);
  const auto tls_context = net::TlsContext::load({argv[3], argv[4], argv[5]});
  if (!address || !tls_context) {
    fmt::print(stderr, "{}\n", (address ? tls_context.error() : address.error()).message);
    return 2;
  }
  offer_handshakes(*address,
                   {.tls_context = *tls_context,
                    .service_name = argv[2],
                    .waits_for_verdict = std::string_view(argv[8]) == "wait"},
                   std::strtod(argv[6], nullptr), std::strtod(argv[7], nullptr));
}
