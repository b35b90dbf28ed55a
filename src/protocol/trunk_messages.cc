#include "protocol/trunk_messages.h"

#include "protocol/limits.h"
#include "protocol/wire_fields.h"

namespace sigedge {
namespace {

struct TrunkBodyWriter {
  ByteWriter& writer;

  void operator()(const ProxyStatus& status) const {
    writer.write_u64(static_cast<std::uint64_t>(status.proxy_id));
    writer.write_u16(status.worker_index);
    writer.write_u16(status.worker_count);
    writer.write_time(status.cluster_time);
    writer.write_bytes(to_byte_view(status.zone));
  }
  void operator()(const GatewayStatus& status) const {
    writer.write_u64(status.sender_instance);
    writer.write_time(status.min_deadline);
    writer.write_time(status.max_deadline);
    writer.write_u64(status.worker.process_id);
    writer.write_u16(status.worker.worker_index);
    writer.write_u16(status.worker.worker_count);
  }
  void operator()(const RelayedFrame& relayed) const {
    writer.write_bytes(relayed.endpoint.bytes);
    writer.write_u8(relayed.identity.size());
    writer.write_bytes(to_byte_view(relayed.identity));
    writer.write_bytes(relayed.frame);
  }
  void operator()(const PresenceQuery& query) const {
    writer.write_bytes(query.endpoint.bytes);
    writer.write_u32(query.query_number);
  }
  void operator()(const PresenceReport& report) const {
    writer.write_bytes(report.endpoint.bytes);
    writer.write_u32(report.query_number);
    write_flag(writer, report.is_present);
  }
};

TrunkMessage read_trunk_message(ByteReader& reader) {
  switch (reader.read_u8()) {
    case ProxyStatus::kType: {
      const ProxyStatus status{ProxyId{reader.read_u64()}, reader.read_u16(), reader.read_u16(),
                               reader.read_time(), to_string_view(reader.read_remaining())};
      if (status.worker_index >= status.worker_count) reader.set_failed();
      return status;
    }
    case GatewayStatus::kType: {
      const GatewayStatus status{reader.read_u64(),
                                 reader.read_time(),
                                 reader.read_time(),
                                 {reader.read_u64(), reader.read_u16(), reader.read_u16()}};
      if (status.worker.worker_index >= status.worker.worker_count) reader.set_failed();
      return status;
    }
    case RelayedFrame::kType: {
      const RelayedFrame relayed{EndpointId::read_from(reader),
                                 to_string_view(reader.read_bytes(reader.read_u8())),
                                 reader.read_remaining()};
      if (relayed.frame.size() > kMaxDownlinkFramesSize) reader.set_failed();
      return relayed;
    }
    case PresenceQuery::kType:
      return PresenceQuery{EndpointId::read_from(reader), reader.read_u32()};
    case PresenceReport::kType:
      return PresenceReport{EndpointId::read_from(reader), reader.read_u32(), read_flag(reader)};
    default:
      reader.set_failed();
      return {};
  }
}

}  // namespace

ByteView encode_trunk_message(const TrunkMessage& message, TrunkMessageBuffer& buffer) {
  ByteWriter writer(buffer);
  std::visit(
      [&](const auto& typed_message) {
        writer.write_u8(typed_message.kType);
        TrunkBodyWriter{writer}(typed_message);
      },
      message);
  return writer.get_written();
}

std::optional<TrunkMessage> decode_trunk_message(ByteView bytes) {
  ByteReader reader(bytes);
  return finish_decoding(reader, read_trunk_message(reader));
}

}  // namespace sigedge
