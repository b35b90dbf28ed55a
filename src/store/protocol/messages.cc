#include "store/protocol/messages.h"

#include <tuple>

#include "base/byte_io.h"
#include "protocol/limits.h"
#include "protocol/wire/wire_fields.h"

namespace sigedge::store {
namespace {

// Lists each structure's fields in wire order, for the encoder and the decoder alike.
template <typename T>
auto tie_fields(T& value) {
  using Type = std::remove_const_t<T>;
  if constexpr (std::same_as<Type, Request>) {
    return std::tie(value.map_version, value.sent_at, value.body);
  } else if constexpr (std::same_as<Type, StatusRequest>) {
    return std::tie(value.cluster_time);
  } else if constexpr (std::same_as<Type, WriteRequest>) {
    return std::tie(value.ids, value.records);
  } else if constexpr (std::same_as<Type, ReadRequest>) {
    return std::tie(value.ids, value.flow_ids);
  } else if constexpr (std::same_as<Type, MapOffer>) {
    return std::tie(value.map);
  } else if constexpr (std::same_as<Type, DigestRequest>) {
    return std::tie(value.id, value.range, value.partitions);
  } else if constexpr (std::same_as<Type, FetchRequest>) {
    return std::tie(value.id, value.first, value.known_flow_ids);
  } else if constexpr (std::same_as<Type, SavedMapRequest>) {
    return std::tie();
  } else if constexpr (std::same_as<Type, SavedMapReply>) {
    return std::tie(value.saved_map_version);
  } else if constexpr (std::same_as<Type, CopyRequest>) {
    return std::tie(value.id, value.records);
  } else if constexpr (std::same_as<Type, CopyReply>) {
    return std::tie(value.id, value.is_stored);
  } else if constexpr (std::same_as<Type, CopyStatus>) {
    return std::tie(value.partner, value.eligible, value.assigned, value.lag);
  } else if constexpr (std::same_as<Type, Reply>) {
    return std::tie(value.map_version, value.request_sent_at, value.body);
  } else if constexpr (std::same_as<Type, StatusReply>) {
    auto& status = value.status;
    return std::tie(status.is_ready, status.is_writable, status.has_cluster_time, status.serving,
                    status.copyable, value.time, value.map);
  } else if constexpr (std::same_as<Type, TimeGeneration>) {
    return std::tie(value.number, value.vote, value.has_proof, value.signatures);
  } else if constexpr (std::same_as<Type, StoreSignature>) {
    return std::tie(value.store_name, value.value);
  } else if constexpr (std::same_as<Type, OperationResult>) {
    return std::tie(value.id, value.outcome, value.record);
  } else if constexpr (std::same_as<Type, WriteReply> || std::same_as<Type, ReadReply>) {
    return std::tie(value.results);
  } else if constexpr (std::same_as<Type, ChildDigest>) {
    auto& digest = value.digest;
    return std::tie(value.range, digest.record_count, digest.hash_sum, digest.max_expires_at);
  } else if constexpr (std::same_as<Type, DigestReply>) {
    return std::tie(value.id, value.children);
  } else {
    static_assert(std::same_as<Type, FetchReply>);
    return std::tie(value.id, value.records, value.next);
  }
}

constexpr std::uint8_t kTimeOriginExtension = 1;
constexpr std::uint8_t kTimeGenerationExtension = 3;
constexpr std::uint8_t kCopyStatusExtension = 4;

// Returns null unless `message` is a status request or reply.
template <typename Message>
auto* find_status(Message& message) {
  constexpr bool kIsRequest = std::same_as<std::remove_const_t<Message>, Request>;
  return std::get_if<std::conditional_t<kIsRequest, StatusRequest, StatusReply>>(&message.body);
}

class MessageEncoder {
 public:
  explicit MessageEncoder(Bytes& output) : writer_(output) {}

  template <typename T>
  void write_extension(std::uint8_t type, const std::optional<T>& value) {
    if (!value) return;
    Bytes encoded;
    MessageEncoder(encoded).write_value(*value);
    writer_.write_u8(type);
    write_value(encoded);
  }

  void write_value(const Bytes& bytes) {
    writer_.write_u32(static_cast<std::uint32_t>(bytes.size()));
    writer_.write_bytes(bytes);
  }

  void write_value(const std::string& text) { write_value(copy_bytes(to_byte_view(text))); }
  void write_value(bool value) { writer_.write_u8(value ? 1 : 0); }
  void write_value(std::uint64_t value) { writer_.write_u64(value); }
  void write_value(Outcome outcome) { writer_.write_u8(static_cast<std::uint8_t>(outcome)); }
  void write_value(CellId cell) { writer_.write_u8(static_cast<std::uint8_t>(cell)); }
  void write_value(Duration duration) { write_value(ClusterTime(duration)); }
  void write_value(ClusterTime time) { writer_.write_time(time); }
  void write_value(MonotonicTime time) { write_monotonic_time(writer_, time); }
  void write_value(const FlowId& flow_id) { writer_.write_bytes(flow_id.bytes); }
  void write_value(const PartitionSet& partitions) { writer_.write_u64(partitions.to_ullong()); }

  void write_value(const KeyRange& range) {
    writer_.write_u8(static_cast<std::uint8_t>(range.level));
    writer_.write_u32(range.prefix);
  }

  void write_value(const SealedRecord& record) {
    SIGEDGE_CHECK(record.get_size() <= kMaxRecordSize);
    write_value(record.flow_id);
    write_value(record.expires_at);
    writer_.write_u8(static_cast<std::uint8_t>(record.content.size()));
    writer_.write_bytes(record.content);
  }

  void write_value(const std::shared_ptr<const PartitionMap>& map) {
    write_value(map ? encode_partition_map(*map) : Bytes());
  }

  template <typename T>
  void write_value(const std::optional<T>& value) {
    write_value(value.has_value());
    if (value) write_value(*value);
  }

  template <typename T>
  void write_value(const std::vector<T>& values) {
    SIGEDGE_CHECK(values.size() <= kMaxBatchSize);
    writer_.write_u16(static_cast<std::uint16_t>(values.size()));
    for (const T& value : values) write_value(value);
  }

  template <typename... Types>
  void write_value(const std::variant<Types...>& value) {
    const auto write_body = [this]<typename Body>(const Body& body) {
      writer_.write_u8(Body::kTag);
      this->write_value(body);
    };
    std::visit(write_body, value);
  }

  template <typename T>
  void write_value(const T& structure) {
    std::apply([this](const auto&... fields) { (this->write_value(fields), ...); },
               tie_fields(structure));
  }

 private:
  ByteWriter writer_;
};

class MessageDecoder {
 public:
  explicit MessageDecoder(ByteView input) : reader_(input) {}
  [[nodiscard]] bool is_complete() const { return reader_.is_complete(); }

  // Skips unknown types.
  void read_extensions(TimeLabel& label, std::optional<CopyStatus>& copy_status) {
    while (reader_.is_valid() && reader_.has_remaining()) {
      const std::uint8_t type = reader_.read_u8();
      MessageDecoder value(reader_.read_bytes(reader_.read_u32()));
      if (type == kTimeOriginExtension) {
        value.read_value(label.origin.emplace());
      } else if (type == kTimeGenerationExtension) {
        value.read_value(label.generation.emplace());
      } else if (type == kCopyStatusExtension) {
        value.read_value(copy_status.emplace());
      } else {
        continue;
      }
      if (!value.is_complete()) reader_.set_failed();
    }
  }

  void read_value(Bytes& bytes) { bytes = copy_bytes(reader_.read_bytes(reader_.read_u32())); }
  void read_value(std::string& text) {
    text = to_string_view(reader_.read_bytes(reader_.read_u32()));
  }
  void read_value(bool& value) { value = read_at_most(1) != 0; }
  void read_value(std::uint64_t& value) { value = reader_.read_u64(); }
  void read_value(CellId& cell) { cell = CellId{read_at_most(kMaxCellCount - 1)}; }
  void read_value(Duration& duration) { duration = reader_.read_time().time_since_epoch(); }
  void read_value(ClusterTime& time) { time = reader_.read_time(); }
  void read_value(FlowId& flow_id) { flow_id = FlowId::read_from(reader_); }
  void read_value(PartitionSet& partitions) { partitions = reader_.read_u64(); }

  void read_value(MonotonicTime& time) { time = read_monotonic_time(reader_); }

  void read_value(Outcome& outcome) {
    outcome = Outcome{read_at_most(static_cast<std::size_t>(Outcome::kAbsent))};
  }

  void read_value(KeyRange& range) {
    using enum RangeLevel;
    range = {.level = RangeLevel{reader_.read_u8()}, .prefix = reader_.read_u32()};
    const RangeLevel level = range.level;
    const bool is_level = level == kRoot || level == kSegment || level == kSlot || level == kBucket;
    if (!is_level || range.prefix >> static_cast<int>(level) != 0) reader_.set_failed();
  }

  void read_value(SealedRecord& record) {
    read_value(record.flow_id);
    read_value(record.expires_at);
    record.content = copy_bytes(reader_.read_bytes(reader_.read_u8()));
    if (record.get_size() > kMaxRecordSize) reader_.set_failed();
  }

  void read_value(std::shared_ptr<const PartitionMap>& map) {
    const ByteView encoded = reader_.read_bytes(reader_.read_u32());
    if (encoded.empty()) return;
    if (Result<PartitionMap> decoded = decode_partition_map(encoded)) {
      map = std::make_shared<const PartitionMap>(*std::move(decoded));
    } else {
      reader_.set_failed();
    }
  }

  template <typename T>
  void read_value(std::optional<T>& value) {
    if (read_at_most(1) != 0) read_value(value.emplace());
  }

  template <typename T>
  void read_value(std::vector<T>& values) {
    const std::size_t size = reader_.read_u16();
    if (size > kMaxBatchSize) return reader_.set_failed();
    values.resize(size);
    for (T& value : values) read_value(value);
  }

  template <typename... Types>
  void read_value(std::variant<Types...>& value) {
    const std::uint8_t tag = reader_.read_u8();
    const auto read_if_tagged = [&]<typename Body>(std::type_identity<Body>) {
      if (tag == Body::kTag) this->read_value(value.template emplace<Body>());
      return tag == Body::kTag;
    };
    if (!(read_if_tagged(std::type_identity<Types>()) || ...)) reader_.set_failed();
  }

  template <typename T>
  void read_value(T& structure) {
    std::apply([this](auto&... fields) { (this->read_value(fields), ...); }, tie_fields(structure));
  }

 private:
  std::uint8_t read_at_most(std::size_t maximum) {
    const std::uint8_t value = reader_.read_u8();
    if (value <= maximum) return value;
    reader_.set_failed();
    return 0;
  }

  ByteReader reader_;
};

template <typename Message>
Bytes encode_message(const Message& message) {
  Bytes encoded;
  encoded.reserve(512);
  MessageEncoder encoder(encoded);
  encoder.write_value(message);
  if (const auto* status = find_status(message)) {
    encoder.write_extension(kTimeOriginExtension, status->label.origin);
    encoder.write_extension(kTimeGenerationExtension, status->label.generation);
    if constexpr (std::same_as<Message, Reply>)
      encoder.write_extension(kCopyStatusExtension, status->copy_status);
  }
  return encoded;
}

template <typename Message>
std::optional<Message> decode_message(ByteView encoded) {
  MessageDecoder decoder(encoded);
  Message message;
  decoder.read_value(message);
  TimeLabel label;
  std::optional<CopyStatus> copy_status;
  decoder.read_extensions(label, copy_status);
  if (auto* status = find_status(message)) {
    status->label = std::move(label);
    if constexpr (std::same_as<Message, Reply>) status->copy_status = copy_status;
  }
  if (!decoder.is_complete()) return std::nullopt;
  return message;
}

bool is_consistent(const Request::Body& body) {
  if (const auto* write = std::get_if<WriteRequest>(&body)) {
    return write->ids.size() == write->records.size();
  }
  if (const auto* read = std::get_if<ReadRequest>(&body)) {
    return read->ids.size() == read->flow_ids.size();
  }
  if (const auto* fetch = std::get_if<FetchRequest>(&body)) {
    return std::is_sorted(fetch->known_flow_ids.begin(), fetch->known_flow_ids.end());
  }
  return true;
}

}  // namespace

Bytes encode_request(const Request& request) { return encode_message(request); }
Bytes encode_reply(const Reply& reply) { return encode_message(reply); }

std::optional<Request> decode_request(ByteView message) {
  std::optional<Request> request = decode_message<Request>(message);
  if (request && !is_consistent(request->body)) return std::nullopt;
  return request;
}

std::optional<Reply> decode_reply(ByteView message) { return decode_message<Reply>(message); }

}  // namespace sigedge::store
