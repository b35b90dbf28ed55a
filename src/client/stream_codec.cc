#include "client/stream_codec.h"

#include "protocol/wire/datagram_stream.h"
#include "protocol/wire/tls_framing.h"

namespace sigedge::client {

StreamCodec::StreamCodec(const HandshakeOptions& options, const FlowId& flow_id) {
  const Preamble preamble{.purpose = ConnectionPurpose::kDatagramStream, .flow_id = flow_id};
  if (options.tls_port != 0) {
    tls_session_ = start_tls_client(options, kStreamAlpnProtocol, preamble);
  } else {
    unsent_plaintext_ = copy_bytes(encode_preamble(preamble));
  }
}

void StreamCodec::write_datagram(ByteView datagram) {
  FramedDatagramBuffer buffer;
  ByteWriter(unsent_plaintext_).write_bytes(frame_datagram(datagram, buffer));
}

Result<std::vector<Bytes>> StreamCodec::read_datagrams(ByteView input) {
  if (!tls_session_) {
    ByteWriter(received_plaintext_).write_bytes(input);
  } else if (const Result<> result = tls_session_->process_input(input, received_plaintext_);
             !result) {
    return result.error();
  }
  std::vector<Bytes> datagrams;
  const std::size_t consumed_size = consume_framed_datagrams(
      received_plaintext_, [&](ByteView datagram) { datagrams.push_back(copy_bytes(datagram)); });
  received_plaintext_ = copy_bytes(ByteView(received_plaintext_).subspan(consumed_size));
  return datagrams;
}

Bytes StreamCodec::take_output() {
  if (!tls_session_) return std::exchange(unsent_plaintext_, {});
  if (tls_session_->is_established())
    tls_session_->write_plaintext(std::exchange(unsent_plaintext_, {}));
  Bytes output = copy_bytes(tls_session_->get_output());
  tls_session_->clear_output();
  return output;
}

}  // namespace sigedge::client
