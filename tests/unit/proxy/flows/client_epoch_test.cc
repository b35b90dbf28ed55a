#include <deque>

#include "unit/proxy/worker_fixture.h"

namespace sigedge::proxy {
namespace {

constexpr std::uint32_t kFirstNumber = kMinResumedSequenceNumber;

// The fixture's phone is the process that made the handshake.
class ClientEpochTest : public WorkerTest {
 protected:
  // Each reply has the client epoch of its key.
  void send_datagram(const PhonePath& path, ByteView datagram) override {
    DatagramHeader header = decode_datagram_header(datagram).value();
    for (std::uint64_t number = 0; number <= processes_.size(); ++number) {
      header.client_epoch = ClientEpoch{number};
      PlaintextBuffer buffer;
      if (const auto plaintext = open_datagram(derive_key(header), datagram, buffer)) {
        return replies_.push_back({path, header, copy_bytes(*plaintext)});
      }
    }
    FAIL() << "no client epoch opens the datagram";
  }

  [[nodiscard]] AeadKey derive_key(const DatagramHeader& header) const {
    return derive_traffic_key(record_.secret, header.direction, header.flow_id, header.epoch,
                              header.client_epoch);
  }

  DatagramSealer& start_process(std::uint32_t first_number) {
    return processes_.emplace_back(Direction::kUplink, first_number,
                                   ClientEpoch{processes_.size() + 1});
  }

  Bytes seal_from(DatagramSealer& process,
                  const Frame& frame = FragmentFrame{.count = 1, .content = to_byte_view("x")}) {
    Bytes plaintext;
    ByteWriter writer(plaintext);
    write_frame(writer, frame);
    const DatagramHeader header{.direction = Direction::kUplink,
                                .flow_id = record_.flow_id,
                                .epoch = worker_->get_epoch(),
                                .client_epoch = process.get_client_epoch()};
    DatagramBuffer buffer;
    return copy_bytes(process.seal_datagram(derive_key(header), record_.flow_id, header.epoch,
                                            plaintext, buffer));
  }

  // Returns the answer to the challenge that a keepalive of `process` gets.
  Bytes request_challenge(DatagramSealer& process, const PhonePath& path) {
    send_from_phone(seal_from(process, KeepaliveFrame{}), path);
    return seal_from(
        process, PathResponseFrame{replies_.back().get_frame<PathChallengeFrame>().value().token});
  }

  void validate_process(DatagramSealer& process, const PhonePath& path) {
    send_from_phone(request_challenge(process, path), path);
  }

  // Returns the client epoch and the port to which the gateway's next frame goes.
  std::pair<ClientEpoch, std::uint16_t> find_downlink_recipient() {
    replies_.clear();
    send_downlink_ack();
    return {replies_.back().header.client_epoch, replies_.back().path.address.port};
  }

  void evict_flow() {
    advance_time(3min);
    ASSERT_EQ(worker_->get_statistics().flow_count, 0);
  }

  std::deque<DatagramSealer> processes_;
};

TEST_F(ClientEpochTest, RelaysFirstDatagramAndReleasesHeldFrameAfterTheAnswer) {
  validate_first_path();
  DatagramSealer& process = start_process(kFirstNumber);
  send_from_phone(seal_from(process), kSecondPath);
  EXPECT_EQ(get_relayed_count(), 1);

  const Bytes answer = request_challenge(process, kSecondPath);
  EXPECT_EQ(find_downlink_recipient(), std::pair(ClientEpoch{0}, kFirstPath.address.port));
  send_from_phone(answer, kSecondPath);
  EXPECT_TRUE(replies_.back().get_frame<AckFrame>());
  EXPECT_EQ(replies_.back().header.client_epoch, ClientEpoch{1});
  EXPECT_EQ(replies_.back().path, kSecondPath);
}

TEST_F(ClientEpochTest, ChallengesProcessAtItsPredecessorsAddress) {
  validate_first_path();
  DatagramSealer& process = start_process(kFirstNumber);
  const Bytes answer = request_challenge(process, kFirstPath);
  EXPECT_FALSE(replies_.back().get_frame<KeepaliveReplyFrame>()->is_path_validated);
  EXPECT_EQ(find_downlink_recipient().first, ClientEpoch{0});
  send_from_phone(answer);
  EXPECT_EQ(find_downlink_recipient().first, ClientEpoch{1});
}

TEST_F(ClientEpochTest, RejectsEveryCaptureAcrossClientEpochsEvictionAndRestart) {
  std::vector<Bytes> captures{seal_frame()};
  send_from_phone(captures.back());
  for (std::uint32_t index = 0; index < 6; ++index) {
    DatagramSealer& process = start_process(kFirstNumber + 100 * index);
    send_from_phone(captures.emplace_back(seal_from(process)));
    // Candidates replace each other, and the last one stays a candidate.
    if (index % 3 == 0) validate_process(process, kFirstPath);
    for (const Bytes& capture : captures) send_from_phone(capture, kSecondPath);
    ASSERT_EQ(get_relayed_count(), captures.size());
  }
  EXPECT_EQ(find_downlink_recipient(), std::pair(ClientEpoch{4}, kFirstPath.address.port));

  evict_flow();
  for (const Bytes& capture : captures) send_from_phone(capture);
  EXPECT_EQ(get_relayed_count(), captures.size());
  start_worker({});
  for (const Bytes& capture : captures) send_from_phone(capture);
  EXPECT_EQ(get_relayed_count(), 0);
}

TEST_F(ClientEpochTest, KeepsFloorOfCandidateThatAloneHasUsedTheProxysEpoch) {
  validate_first_path();
  worker_->adopt_epoch(acquire_epoch());
  const Bytes capture = seal_from(start_process(kFirstNumber));
  send_from_phone(capture, kSecondPath);
  evict_flow();
  send_from_phone(capture);
  EXPECT_EQ(get_relayed_count(), 1);
}

TEST_F(ClientEpochTest, WithheldDatagramsWithHigherNumbersDoNotDisturbTheCurrentProcess) {
  DatagramSealer& ended = start_process(kFirstNumber + 1'000'000);
  const std::array withheld{seal_from(ended), seal_from(ended, CloseFrame{})};
  DatagramSealer& current = start_process(kFirstNumber);
  validate_process(current, kFirstPath);

  for (const Bytes& datagram : withheld) send_from_phone(datagram, kSecondPath);
  send_from_phone(seal_from(current));
  EXPECT_EQ(get_relayed_count(), 2);
  EXPECT_EQ(find_downlink_recipient(), std::pair(ClientEpoch{2}, kFirstPath.address.port));
  EXPECT_EQ(ByteReader(replies_.at(0).plaintext).read_u64(), kFirstNumber + 2);
}

TEST_F(ClientEpochTest, IgnoresAnswerThatWasWithheldUntilAnotherValidationOrItsExpiry) {
  validate_first_path();
  DatagramSealer& ended = start_process(kFirstNumber);
  const Bytes expired_answer = request_challenge(ended, kSecondPath);
  advance_time(4s);
  send_from_phone(expired_answer, kSecondPath);
  EXPECT_EQ(find_downlink_recipient().first, ClientEpoch{0});

  const Bytes superseded_answer = request_challenge(ended, kSecondPath);
  send_from_phone(seal_frame(KeepaliveFrame{}), {.address = {.port = 3}});
  answer_challenge(replies_.back());
  send_from_phone(superseded_answer, kSecondPath);
  EXPECT_EQ(find_downlink_recipient(), std::pair(ClientEpoch{0}, std::uint16_t{3}));
}

TEST_F(ClientEpochTest, TellsProcessesWithLowerNumbersTheFloorAlsoAfterAnEviction) {
  validate_first_path();
  validate_process(start_process(kFirstNumber + 500), kSecondPath);
  DatagramSealer& late = start_process(kFirstNumber);
  for (const bool is_evicted : {false, true}) {
    if (is_evicted) evict_flow();
    for (DatagramSealer* process : {&late, &sealer_}) {
      replies_.clear();
      const Bytes datagram = seal_from(*process);
      send_from_phone(datagram);
      ASSERT_EQ(replies_.size(), 1);
      EXPECT_EQ(replies_[0].header.client_epoch, process->get_client_epoch());
      EXPECT_EQ(replies_[0].get_frame<SequenceFloorFrame>()->highest_number, kFirstNumber + 501);
    }
  }
  EXPECT_EQ(get_relayed_count(), 0);
}

TEST_F(ClientEpochTest, RejectsDatagramWithAnotherClientEpochInItsHeader) {
  Bytes datagram = seal_from(start_process(kFirstNumber));
  datagram[kDatagramHeaderSize] ^= 1;
  send_from_phone(datagram);
  EXPECT_EQ(get_drop_count(DropReason::kAuthentication), 1);
}

TEST_F(ClientEpochTest, ResumedOlderFlowGetsDownlinkAfterTheNewerFlowsProcessHasCrashed) {
  validate_first_path();
  const FlowRecord older_record = record_;
  advance_time(1s);
  record_.created_at += 1s;
  record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, record_.created_at, random_);
  send_from_phone(seal_frame(KeepaliveFrame{}), kSecondPath);
  answer_challenge(replies_.back());
  ASSERT_EQ(find_downlink_recipient().second, kSecondPath.address.port);

  advance_time(1s);
  record_ = older_record;
  validate_process(start_process(kFirstNumber), kFirstPath);
  advance_time(5s);
  EXPECT_EQ(find_downlink_recipient(), std::pair(ClientEpoch{1}, kFirstPath.address.port));
}

}  // namespace
}  // namespace sigedge::proxy
