#include "protocol/wire/handshake_messages.h"

#include "base/overloaded.h"
#include "protocol/limits.h"
#include "protocol/wire/wire_fields.h"

namespace sigedge {
namespace {

constexpr ByteArray<5> kStreamPrefix = {'S', 'G', 'E', 'D', kProtocolVersion};

enum class ResponseType : std::uint8_t { kGrant = 0, kRetry = 1, kDenial = 2, kExtendedGrant = 3 };

// In a redirect, the size of the list replaces the retry time.
enum class VerdictType : std::uint8_t { kRefused, kAdmitted, kRedirect, kUnavailable };
constexpr std::size_t kMaxHomeListSize = 512;

// A HomeRequest shares the time field of a preamble, which a proxy of release 0.4.0 accepts with
// any value below 2^62.
constexpr std::uint64_t kHomeRequestFlag = std::uint64_t{1} << 61;
constexpr int kHomeScopeShift = 58;
constexpr int kHomeKeyShift = 42;
constexpr std::uint64_t kMillisecondMask = (std::uint64_t{1} << kHomeKeyShift) - 1;

ClusterTime pack_time_field(const Preamble& preamble) {
  if (!preamble.home) return preamble.sent_at;
  return ClusterTime(Duration(kHomeRequestFlag |
                              static_cast<std::uint64_t>(preamble.home->scope) << kHomeScopeShift |
                              static_cast<std::uint64_t>(preamble.home->key) << kHomeKeyShift |
                              (preamble.sent_at.time_since_epoch() / 1ms & kMillisecondMask)));
}

void unpack_time_field(Preamble& preamble) {
  const std::uint64_t field = preamble.sent_at.time_since_epoch().count();
  if (field < kHomeRequestFlag) return;
  preamble.home = {static_cast<HomeKey>(field >> kHomeKeyShift),
                   static_cast<HomeScope>((field ^ kHomeRequestFlag) >> kHomeScopeShift)};
  preamble.sent_at = ClusterTime(std::chrono::milliseconds(field & kMillisecondMask));
}

void read_stream_prefix(ByteReader& reader) {
  if (reader.read_array<kStreamPrefix.size()>() != kStreamPrefix) reader.set_failed();
}

// The last field of a message. An empty text is omitted.
void write_optional_text(ByteWriter& writer, std::string_view text) {
  if (text.empty()) return;
  writer.write_u16(text.size());
  writer.write_bytes(to_byte_view(text));
}

std::string read_optional_text(ByteReader& reader, std::size_t max_size) {
  if (!reader.has_remaining()) return {};
  const std::size_t size = reader.read_u16();
  if (size == 0 || size > max_size) reader.set_failed();
  return std::string(to_string_view(reader.read_bytes(size)));
}

void write_homes(ByteWriter& writer, const HomeList& homes) {
  writer.write_u8(homes.size());
  for (const Home& home : homes) {
    writer.write_u32(home.region_id);
    writer.write_u8(home.addresses.size());
    for (const SocketAddress& address : home.addresses) {
      writer.write_bytes(address.ip.bytes);
      writer.write_u16(address.port);
    }
  }
}

HomeList read_homes(ByteReader& reader) {
  const auto read_count = [&](std::size_t min_count, std::size_t max_count) -> std::size_t {
    const std::size_t count = reader.read_u8();
    if (count >= min_count && count <= max_count) return count;
    reader.set_failed();
    return 0;
  };
  HomeList homes(read_count(0, kMaxRegionCount));
  for (Home& home : homes) {
    home.region_id = reader.read_u32();
    home.addresses.resize(read_count(1, Home::kMaxAddressCount));
    for (SocketAddress& address : home.addresses)
      address = {{reader.read_array<16>()}, reader.read_u16()};
  }
  return homes;
}

void write_extension(ByteWriter& writer, const GrantExtension& extension) {
  writer.write_u64(extension.address_token);
  write_homes(writer, extension.homes);
  if (extension.homes.empty()) return;
  write_homes(writer, extension.partner ? HomeList{*extension.partner} : HomeList());
}

GrantExtension read_extension(ByteReader& reader) {
  GrantExtension extension{reader.read_u64(), read_homes(reader)};
  if (extension.homes.empty()) return extension;
  const HomeList partners = read_homes(reader);
  if (partners.size() > 1) reader.set_failed();
  if (!partners.empty()) extension.partner = partners.front();
  return extension;
}

void write_grant(ByteWriter& writer, const FlowGrant& grant) {
  if (grant.extension) write_extension(writer, *grant.extension);
  writer.write_bytes(grant.flow_id.bytes);
  writer.write_time(grant.issued_at);
  writer.write_time(grant.expires_at);
  write_milliseconds(writer, grant.keepalive.interval);
  write_flag(writer, grant.keepalive.has_standby);
  writer.write_bytes(grant.renewal_key.get_bytes());
  write_route_list(writer, grant.routes);
  write_optional_text(writer, grant.identity);
}

FlowGrant read_grant(ByteReader& reader, std::optional<GrantExtension> extension) {
  FlowGrant grant{.flow_id = FlowId::read_from(reader),
                  .issued_at = reader.read_time(),
                  .expires_at = reader.read_time(),
                  .keepalive = {read_milliseconds(reader), read_flag(reader)},
                  .renewal_key = RenewalKey(reader.read_array<sizeof(RenewalKey)>()),
                  .routes = read_route_list(reader),
                  .identity = read_optional_text(reader, kMaxIdentitySize),
                  .extension = std::move(extension)};
  if (grant.keepalive.interval == Duration::zero()) reader.set_failed();
  return grant;
}

}  // namespace

Bytes make_exporter_context(const FlowId& flow_id) {
  Bytes context;
  ByteWriter writer(context);
  writer.write_u8(kProtocolVersion);
  writer.write_u8(kSuiteAes128GcmSha256);
  writer.write_bytes(flow_id.bytes);
  return context;
}

ByteArray<Preamble::kSize> encode_preamble(const Preamble& preamble) {
  ByteArray<Preamble::kSize> bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(kStreamPrefix);
  writer.write_u8(static_cast<std::uint8_t>(preamble.purpose));
  writer.write_bytes(preamble.flow_id.bytes);
  writer.write_time(pack_time_field(preamble));
  writer.write_bytes(preamble.proof);
  return bytes;
}

std::optional<Preamble> decode_preamble(ByteView bytes) {
  ByteReader reader(bytes);
  read_stream_prefix(reader);
  Preamble preamble{.purpose = ConnectionPurpose{reader.read_u8()},
                    .flow_id = FlowId::read_from(reader),
                    .sent_at = reader.read_time(),
                    .proof = reader.read_array<16>()};
  unpack_time_field(preamble);
  if (preamble.purpose > ConnectionPurpose::kDatagramStream ||
      (preamble.home && preamble.home->scope > HomeScope::kThisCell)) {
    return std::nullopt;
  }
  return finish_decoding(reader, preamble);
}

Bytes encode_verdict(const Verdict& verdict) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(kStreamPrefix);
  if (verdict.homes.empty()) {
    const VerdictType refusal =
        verdict.is_unavailable ? VerdictType::kUnavailable : VerdictType::kRefused;
    writer.write_u8(
        static_cast<std::uint8_t>(verdict.is_admitted ? VerdictType::kAdmitted : refusal));
    write_milliseconds(writer, verdict.retry_after);
    return bytes;
  }
  Bytes list;
  ByteWriter list_writer(list);
  write_homes(list_writer, verdict.homes);
  writer.write_u8(static_cast<std::uint8_t>(VerdictType::kRedirect));
  writer.write_u32(list.size());
  writer.write_bytes(list);
  return bytes;
}

std::size_t peek_verdict_size(ByteView bytes) {
  ByteReader reader(bytes);
  read_stream_prefix(reader);
  const std::size_t list_size =
      VerdictType{reader.read_u8()} == VerdictType::kRedirect ? reader.read_u32() : 0;
  return Verdict::kSize + (reader.is_valid() && list_size <= kMaxHomeListSize ? list_size : 0);
}

std::optional<Verdict> decode_verdict(ByteView bytes) {
  ByteReader reader(bytes);
  if (const std::size_t size = peek_verdict_size(bytes); size != Verdict::kSize) {
    reader.read_bytes(Verdict::kSize);
    Verdict redirect{.homes = read_homes(reader)};
    if (redirect.homes.empty() || size != bytes.size()) return std::nullopt;
    return finish_decoding(reader, std::move(redirect));
  }
  read_stream_prefix(reader);
  const VerdictType type{reader.read_u8()};
  if (type == VerdictType::kRedirect || type > VerdictType::kUnavailable) return std::nullopt;
  return finish_decoding(reader, Verdict{.is_admitted = type == VerdictType::kAdmitted,
                                         .retry_after = read_milliseconds(reader),
                                         .is_unavailable = type == VerdictType::kUnavailable});
}

Bytes encode_flow_request(const FlowRequest& request) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_u8(kSuiteAes128GcmSha256);
  writer.write_bytes(request.instance.bytes);
  write_optional_text(writer, request.token);
  return bytes;
}

bool is_flow_request_complete(ByteView bytes, bool has_token) {
  ByteReader reader(bytes);
  reader.read_bytes(sizeof(kSuiteAes128GcmSha256) + InstanceId::kSize);
  const std::size_t token_size = has_token ? reader.read_u16() : 0;
  if (token_size <= kMaxTokenSize) reader.read_bytes(token_size);
  return reader.is_valid();
}

std::optional<FlowRequest> decode_flow_request(ByteView bytes) {
  ByteReader reader(bytes);
  if (reader.read_u8() != kSuiteAes128GcmSha256) return std::nullopt;
  return finish_decoding(reader, FlowRequest{InstanceId::read_from(reader),
                                             read_optional_text(reader, kMaxTokenSize)});
}

Bytes encode_flow_response(const FlowResponse& response) {
  Bytes bytes;
  ByteWriter writer(bytes);
  const auto write_type = [&](ResponseType type) {
    writer.write_u8(static_cast<std::uint8_t>(type));
  };
  std::visit(Overloaded{[&](const FlowGrant& grant) {
                          write_type(grant.extension ? ResponseType::kExtendedGrant
                                                     : ResponseType::kGrant);
                          write_grant(writer, grant);
                        },
                        [&](const FlowRetry& retry) {
                          write_type(ResponseType::kRetry);
                          write_milliseconds(writer, retry.retry_after);
                        },
                        [&](FlowDenial denial) {
                          write_type(ResponseType::kDenial);
                          writer.write_u8(static_cast<std::uint8_t>(denial));
                        }},
             response);
  return bytes;
}

std::optional<FlowResponse> decode_flow_response(ByteView bytes) {
  ByteReader reader(bytes);
  switch (ResponseType{reader.read_u8()}) {
    case ResponseType::kGrant:
      return finish_decoding<FlowResponse>(reader, read_grant(reader, std::nullopt));
    case ResponseType::kExtendedGrant:
      return finish_decoding<FlowResponse>(reader, read_grant(reader, read_extension(reader)));
    case ResponseType::kRetry:
      return finish_decoding<FlowResponse>(reader, FlowRetry{read_milliseconds(reader)});
    case ResponseType::kDenial: {
      const FlowDenial denial{reader.read_u8()};
      if (denial < FlowDenial::kInvalidIdentity || denial > FlowDenial::kExpiredToken) break;
      return finish_decoding<FlowResponse>(reader, denial);
    }
  }
  return std::nullopt;
}

}  // namespace sigedge
