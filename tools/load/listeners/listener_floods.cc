#include "load/listeners/listener_floods.h"

#include "load/listeners/tls_phone.h"

namespace sigedge::load {
namespace {

constexpr Duration kFloodStepInterval = 2ms;
constexpr std::size_t kMaxOpensPerStep = 256;
constexpr std::size_t kMaxFloodStreamCount = 12'000;  // More than a worker admits.
// They are the last of the phones' addresses. So many can fill every limit of a listener.
constexpr std::size_t kFloodSourceCount = 256;

Bytes make_client_hello(const net::TlsContext& context) {
  net::BioBuffers buffers;
  const OpensslPointer<SSL, SSL_free> ssl(SSL_new(make_tls_client_context(context).get()));
  net::attach_buffers(*ssl, buffers);
  SSL_connect(ssl.get());
  return buffers.output;
}

}  // namespace

ListenerFloods::ListenerFloods(const GeneratorContext& context)
    : context_(context), client_hello_(make_client_hello(*context.phone_credentials.tls_context)) {
  thread_.run_and_wait(
      [this] { timer_.emplace(thread_.get_loop(), [this] { open_due_connections(); }); });
}

void ListenerFloods::start_flood(const Event& event) {
  thread_.get_loop().post([this, &event] {
    floods_.push_back({&event, net::read_monotonic_time()});
    timer_->start_periodic(kFloodStepInterval);
  });
}

checker::Counters ListenerFloods::finish_run() {
  thread_.stop();
  return counters_;
}

void ListenerFloods::open_due_connections() {
  const MonotonicTime now = net::read_monotonic_time();
  floods_.remove_if(
      [&](const Flood& flood) { return now >= flood.started_at + flood.event->duration; });
  if (floods_.empty()) timer_->cancel();
  for (Flood& flood : floods_) {
    const double due_count = flood.event->rate_per_s * checker::to_seconds(now - flood.started_at);
    for (std::size_t count = 0; count < kMaxOpensPerStep; ++count) {
      const bool is_due =
          flood.event->action == Action::kStallConnections
              ? flood.streams.size() < flood.event->count
              : flood.started_count < due_count && flood.streams.size() < kMaxFloodStreamCount;
      if (!is_due) break;
      open_connection(flood);
    }
  }
}

// A whole ClientHello makes the listener sign, unless it refuses. Half of one stalls.
void ListenerFloods::open_connection(Flood& flood) {
  const bool stalls = flood.event->action == Action::kStallConnections;
  const std::vector<NodeId>& nodes = flood.event->nodes;
  const std::size_t number = flood.started_count++;
  const AddressPool& sources = context_.shard.phone_addresses;
  const auto stream = flood.streams.emplace(flood.streams.end());
  const auto handle_data = [&flood, stream](ByteView data) {
    (*stream)->reset_on_destruction();
    flood.streams.erase(stream);
    return data.size();
  };
  const auto handle_close = [this, &flood, stream, stalls](const Error&) {
    counters_[checker::Counter::kHandshakesRefused] += stalls ? 0 : 1;
    flood.streams.erase(stream);
  };
  stream->emplace(
      thread_.get_loop(), context_.listeners[nodes[number % nodes.size()].index].address,
      net::TcpStreamCallbacks{.on_data = handle_data, .on_close = handle_close},
      net::TcpStreamOptions{.source_ip = sources.get_address(
                                sources.size - 1 - number / nodes.size() % kFloodSourceCount)});
  (*stream)->write(ByteView(client_hello_).first(client_hello_.size() / (stalls ? 2 : 1)));
  counters_[checker::Counter::kConnectionsStalled] += stalls ? 1 : 0;
}

}  // namespace sigedge::load
