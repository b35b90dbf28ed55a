// Sends paced UDP datagrams in steps of 4 s, and prints each source's rate and queueing delay.
// Usage: link-probe START_TIME STEP_COUNT [ADDRESS SIZE BASE_RATE RATE_PER_STEP]...
#include <arpa/inet.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <thread>
#include <vector>

namespace {

constexpr double kStepS = 4;
constexpr int kPort = 9000;

double read_time() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

void send_datagrams(double start_time, int step_count, char** arguments) {
  const int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
  const sockaddr_in address{AF_INET, htons(kPort), {inet_addr(arguments[0])}, {}};
  double payload[180] = {};
  double credit = 0;
  for (double previous = read_time(); previous < start_time + kStepS * step_count;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    const double now = read_time();
    const int step = std::max(0, static_cast<int>((now - start_time) / kStepS));
    const double rate = std::atof(arguments[2]) + step * std::atof(arguments[3]);
    for (credit = std::min(credit + rate * (now - previous), 2000.0); credit >= 1; --credit) {
      payload[0] = read_time();
      sendto(descriptor, payload, std::atoi(arguments[1]), 0,
             reinterpret_cast<const sockaddr*>(&address), sizeof address);
    }
    previous = now;
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  const double start_time = std::atof(arguments[1]);
  const int step_count = std::atoi(arguments[2]);
  const int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
  const int buffer_size = 64 << 20;
  const timeval timeout{1, 0};
  setsockopt(descriptor, SOL_SOCKET, SO_RCVBUFFORCE, &buffer_size, sizeof buffer_size);
  setsockopt(descriptor, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  sockaddr_in address{AF_INET, htons(kPort), {}, {}};
  socklen_t address_size = sizeof address;
  if (bind(descriptor, reinterpret_cast<sockaddr*>(&address), address_size) != 0) return 1;
  std::vector<std::jthread> senders;
  for (int index = 3; index + 3 < argument_count; index += 4) {
    senders.emplace_back(send_datagrams, start_time, step_count, arguments + index);
  }
  std::map<in_addr_t, std::map<int, std::vector<float>>> delays;
  while (read_time() < start_time + kStepS * (step_count + 1)) {
    double payload[180];
    if (recvfrom(descriptor, payload, sizeof payload, 0, reinterpret_cast<sockaddr*>(&address),
                 &address_size) < 0) {
      continue;
    }
    const double now = read_time();
    if (now < start_time) continue;
    delays[address.sin_addr.s_addr][(now - start_time) / kStepS].push_back(now - payload[0]);
  }
  for (auto& [source, steps] : delays) {
    std::printf("%s", inet_ntoa({source}));
    float min_delay = 1e9;
    for (auto& [step, samples] : steps) min_delay = std::min(min_delay, std::ranges::min(samples));
    for (auto& [step, samples] : steps) {
      std::ranges::sort(samples);
      std::printf(" %.0f/s:%.0fms", samples.size() / kStepS,
                  1000 * (samples[samples.size() / 2] - min_delay));
    }
    std::printf("\n");
  }
}
