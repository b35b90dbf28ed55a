#include "client/driver/probe.h"

#include <algorithm>
#include <charconv>

#include "crypto/system_random.h"

namespace sigedge::client {
namespace {

std::string make_probe_request(std::string_view service_name, std::string_view call_id) {
  return fmt::format(
      "OPTIONS sip:{0} SIP/2.0\r\n"
      "Via: SIP/2.0/TCP probe.invalid;branch=z9hG4bK{1}\r\n"
      "Max-Forwards: 70\r\n"
      "From: <sip:probe@{0}>;tag={1}\r\n"
      "To: <sip:{0}>\r\n"
      "Call-ID: {1}\r\n"
      "CSeq: 1 OPTIONS\r\n"
      "Content-Length: 0\r\n\r\n",
      service_name, call_id);
}

// Sets the status in `report` if `message` is a final response.
void read_final_status(std::string_view message, ProbeReport& report) {
  constexpr std::string_view kVersionPrefix = "SIP/2.0 ";
  if (!message.starts_with(kVersionPrefix)) return;
  int status_code = 0;
  std::from_chars(message.begin() + kVersionPrefix.size(), message.end(), status_code);
  if (status_code < 200) return;
  report.status_code = status_code;
  report.status_line = message.substr(0, message.find('\r'));
  const auto is_unprintable = [](char character) { return character < ' ' || character > '~'; };
  std::replace_if(report.status_line.begin(), report.status_line.end(), is_unprintable, '?');
}

// A working core may challenge or refuse the probe, with 403, 404, 407 or 501 for example.
bool is_service_failure(int status_code) {
  return status_code == 408 || status_code == 480 || (status_code / 100 == 5 && status_code != 501);
}

}  // namespace

Result<ProbeReport> run_probe(ConnectionOptions options, Duration timeout) {
  options.handshake.instance = {get_system_random().generate_array<InstanceId::kSize>()};
  const std::string call_id = to_string(options.handshake.instance);
  const std::string request = make_probe_request(options.handshake.service_name, call_id);

  net::EventLoop loop;
  ProbeReport report;
  std::optional<SendOutcome> send_outcome;
  const auto opened = Connection::open(
      loop, std::move(options),
      {.on_message = [&](ByteView message) { read_final_status(to_string_view(message), report); },
       .on_send_complete = [&](std::uint64_t, SendOutcome outcome) { send_outcome = outcome; }});
  if (!opened) return opened.error();
  Connection& connection = **opened;

  const MonotonicTime deadline = net::read_monotonic_time() + timeout;
  const auto run_stage = [&](Duration& stage_time, const std::function<bool()>& is_complete) {
    const MonotonicTime started_at = net::read_monotonic_time();
    const bool is_in_time = loop.run_until(is_complete, deadline - started_at);
    stage_time = net::read_monotonic_time() - started_at;
    return is_in_time;
  };

  const std::optional<HandshakeFailure>& failure = connection.get_last_handshake_failure();
  const auto has_flow = [&] { return connection.get_counters().established_handshakes > 0; };
  run_stage(report.handshake_time,
            [&] { return has_flow() || (failure && failure->is_credential_error); });
  if (failure) return Error{failure->message};
  if (!has_flow()) return make_error("no handshake completed within {} ms", timeout / 1ms);

  if (!run_stage(report.route_time, [&] {
        return connection.get_status().connectivity == Connectivity::kConnected;
      })) {
    return make_error(
        "the handshake succeeded, but no proxy with a live gateway answered within {} ms",
        timeout / 1ms);
  }

  SIGEDGE_CHECK(connection.send_message(copy_bytes(to_byte_view(request))));
  if (!run_stage(report.round_trip_time, [&] { return report.status_code != 0; })) {
    return make_error("the flow works, but {} within {} ms",
                      send_outcome == SendOutcome::kAcknowledged
                          ? "the SIP core sent no final response to OPTIONS"
                          : "no gateway delivered OPTIONS to the SIP core",
                      timeout / 1ms);
  }
  if (is_service_failure(report.status_code)) {
    return make_error(
        "the flow works, but OPTIONS was answered with \"{}\", expected a response from a working "
        "SIP core",
        report.status_line);
  }
  const ClientStatus status = connection.get_status();
  report.proxy_address = status.serving_address;
  report.transport = status.transport;
  return report;
}

}  // namespace sigedge::client
