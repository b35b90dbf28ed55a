#include "listener/proxy_header.h"

#include <absl/strings/str_split.h>

#include <vector>

#include "base/byte_io.h"
#include "sip/message/syntax.h"

namespace sigedge::listener {
namespace {

constexpr std::string_view kTextSignature = "PROXY ";
constexpr std::string_view kBinarySignature("\r\n\r\n\0\r\nQUIT\n", 12);
constexpr std::size_t kMaxTextHeaderSize = 107;

bool may_start_with(std::string_view text, std::string_view signature) {
  return text.starts_with(signature) || signature.starts_with(text);
}

std::optional<SocketAddress> parse_text_address(std::string_view ip_text,
                                                std::string_view port_text) {
  const Result<IpAddress> ip = parse_ip_address(ip_text);
  const std::optional<std::uint32_t> port = sip::parse_decimal(port_text);
  if (!ip || !port || *port > UINT16_MAX) return std::nullopt;
  return SocketAddress{*ip, static_cast<std::uint16_t>(*port)};
}

Result<ProxyHeader> parse_text_header(std::string_view text) {
  const std::size_t line_size = text.substr(0, kMaxTextHeaderSize).find(sip::kCrlf);
  if (line_size == std::string_view::npos) {
    if (text.size() < kMaxTextHeaderSize) return ProxyHeader{};
    return make_error("PROXY header has no CRLF, expected one within {} bytes", kMaxTextHeaderSize);
  }
  const std::size_t size = line_size + sip::kCrlf.size();
  const std::vector<std::string> fields =
      absl::StrSplit(std::string(text.substr(0, line_size)), ' ');
  if (fields[1] == "UNKNOWN") return ProxyHeader{size};
  if (fields.size() == 6 && (fields[1] == "TCP4" || fields[1] == "TCP6")) {
    const auto source = parse_text_address(fields[2], fields[4]);
    const auto destination = parse_text_address(fields[3], fields[5]);
    if (source && destination) return ProxyHeader{size, {{*source, *destination}}};
  }
  return Error{"malformed PROXY header, expected TCP4 or TCP6, two addresses and two ports"};
}

Result<ProxyHeader> parse_binary_header(ByteView input) {
  constexpr std::uint8_t kLocalCommand = 0x20;
  constexpr std::uint8_t kProxyCommand = 0x21;
  constexpr std::uint8_t kTcpOverIpv4 = 0x11;
  constexpr std::uint8_t kTcpOverIpv6 = 0x21;
  ByteReader reader(input);
  reader.read_bytes(kBinarySignature.size());
  const std::uint8_t command = reader.read_u8();
  const std::uint8_t family = reader.read_u8();
  const std::size_t body_size = reader.read_u16();
  if (!reader.is_valid()) return ProxyHeader{};
  const std::size_t size = input.size() - reader.peek_remaining().size() + body_size;
  if ((command != kLocalCommand && command != kProxyCommand) || size > kMaxProxyHeaderSize) {
    return make_error(
        "PROXY header has command {:#x} and {} bytes, expected LOCAL or PROXY and at most {}",
        command, size, kMaxProxyHeaderSize);
  }
  if (input.size() < size) return ProxyHeader{};
  if (command == kLocalCommand || (family != kTcpOverIpv4 && family != kTcpOverIpv6)) {
    return ProxyHeader{size};
  }
  ByteReader body(reader.read_bytes(body_size));
  const auto read_ip = [&] {
    return family == kTcpOverIpv4 ? IpAddress::from_ipv4(body.read_array<4>())
                                  : IpAddress{body.read_array<16>()};
  };
  ProxyHeader::Addresses addresses{{read_ip()}, {read_ip()}};
  addresses.source.port = body.read_u16();
  addresses.destination.port = body.read_u16();
  if (!body.is_valid()) return Error{"PROXY header is too short for its addresses"};
  return ProxyHeader{size, addresses};
}

}  // namespace

Result<ProxyHeader> parse_proxy_header(ByteView input) {
  const std::string_view text = to_string_view(input);
  if (may_start_with(text, kTextSignature)) return parse_text_header(text);
  if (may_start_with(text, kBinarySignature)) return parse_binary_header(input);
  return Error{"connection of a load balancer does not start with a PROXY header"};
}

}  // namespace sigedge::listener
