#include "service/admin_client.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include <system_error>
#include "net/tcp.h"
#include "service/http_parser.h"

namespace sigedge::service {
namespace {

// Consumes `name="value",...}` from `text`.
std::optional<MetricLabels> consume_labels(std::string_view& text) {
  MetricLabels labels;
  while (!text.starts_with('}')) {
    const std::size_t name_size = text.find("=\"");
    if (name_size == std::string_view::npos) return std::nullopt;
    std::string& value = labels[std::string(text.substr(0, name_size))];
    text.remove_prefix(name_size + 2);
    for (; !text.starts_with('"'); text.remove_prefix(1)) {
      if (text.size() < 2) return std::nullopt;
      const bool is_escaped = text.front() == '\\';
      if (is_escaped) text.remove_prefix(1);
      value += is_escaped && text.front() == 'n' ? '\n' : text.front();
    }
    text.remove_prefix(text.starts_with("\",") ? 2 : 1);
  }
  text.remove_prefix(1);
  return labels;
}

std::optional<MetricSample> parse_sample(std::string_view line) {
  MetricSample sample{std::string(line.substr(0, line.find_first_of("{ ")))};
  line.remove_prefix(sample.name.size());
  if (line.starts_with('{')) {
    line.remove_prefix(1);
    std::optional<MetricLabels> labels = consume_labels(line);
    if (!labels) return std::nullopt;
    sample.labels = *std::move(labels);
  }
  if (!absl::SimpleAtod(std::string(line), &sample.value)) return std::nullopt;
  return sample;
}

}  // namespace

Result<HttpResponse> fetch_http(const SocketAddress& address, std::string_view path,
                                Duration timeout, std::string_view node_name) try {
  net::EventLoop loop;
  HttpParser parser(/*max_body_size=*/std::size_t{64} << 20);
  ParsedHttpMessage& response = parser.get_message();
  Result<> result;
  net::TcpStream stream(loop, address,
                        {.on_data =
                             [&](ByteView data) {
                               result = parser.parse_input(data);
                               return data.size();
                             },
                         .on_close = [&](const Error& reason) { result = reason; }},
                        {.connect_timeout = timeout});
  stream.write(
      to_byte_view(fmt::format("GET {}{}{} HTTP/1.1\r\nHost: {}\r\nConnection: close\r\n\r\n", path,
                               node_name.empty() ? "" : "?node=", node_name, to_string(address))));
  if (!loop.run_until([&] { return response.is_complete || !result; }, timeout)) {
    result = make_error("no response within {} ms", timeout / 1ms);
  }
  constexpr int kMisdirectedRequest = 421;
  if (result && response.status == kMisdirectedRequest)
    result = make_error("another node answers, expected {}", node_name);
  if (!result) {
    return make_error("cannot get http://{}{}: {}", to_string(address), path,
                      result.error().message);
  }
  return HttpResponse{response.status, std::move(response.body)};
} catch (const std::system_error& exception) {
  return make_error("cannot get http://{}{}: {}", to_string(address), path, exception.what());
}

double MetricSamples::sum_values(std::string_view name, const MetricLabels& labels) const {
  double sum = 0;
  for (const MetricSample& sample : samples) {
    if (sample.name == name &&
        std::includes(sample.labels.begin(), sample.labels.end(), labels.begin(), labels.end())) {
      sum += sample.value;
    }
  }
  return sum;
}

Result<MetricSamples> parse_metrics(std::string_view text) {
  const std::vector<std::string> lines = absl::StrSplit(std::string(text), '\n');
  MetricSamples metrics;
  for (std::size_t index = 0; index < lines.size(); ++index) {
    if (lines[index].empty() || lines[index].starts_with('#')) continue;
    std::optional<MetricSample> sample = parse_sample(lines[index]);
    if (!sample) {
      return make_error("cannot parse metrics: line {} is malformed, expected NAME{{LABELS}} VALUE",
                        index + 1);
    }
    metrics.samples.push_back(*std::move(sample));
  }
  return metrics;
}

Result<MetricSamples> fetch_metrics(const SocketAddress& address, Duration timeout,
                                    std::string_view node_name) {
  const Result<HttpResponse> response = fetch_http(address, "/metrics", timeout, node_name);
  if (!response) return response.error();
  if (response->status != 200) {
    return make_error("cannot get http://{}/metrics: status is {}, expected 200",
                      to_string(address), response->status);
  }
  return parse_metrics(response->body);
}

}  // namespace sigedge::service
