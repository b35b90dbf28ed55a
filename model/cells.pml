/*
 * One flow that two cells serve at once, while they are cut off from each other.
 *
 * Checked properties:
 *   P3  No (key, nonce) pair seals two datagrams.
 *   P4  No uplink datagram is accepted twice, in either cell.
 *   I8  The phone delivers a message at most once.
 *   P5  An uplink message's first copies deliver it at most once, and "not sent" is true.
 *
 * Each cell has one proxy, one gateway and a clock of its own, which runs at any pace and can step
 * back. Their etcds allocate the same generations. The phone takes either cell's time whenever it
 * likes, which covers every move and every mix of routes. The network keeps each datagram forever,
 * and delivers it to either cell. The link between the gateways may lose or delay anything.
 *
 * Defining one of the WITHOUT_ macros removes a rule. `model/verify` runs them all.
 */

#define CELL_COUNT 2
#define HOME 0
#define PARTNER 1
#define FLOW_EXPIRY 2
#define MAX_TIME 2
#define UPLINK_COUNT 2

typedef Cell {
  byte time;
  bool has_record;
  byte generation;
  byte epoch;
  bool is_flow_resident;
  byte highest_accepted; /* The window while the flow is resident, and then the replay floor. */
  byte next_sequence;    /* Of the downlink. */
  byte diverted_count    /* Of the uplink message's copies at its gateway. */
}

typedef Uplink {
  byte epoch; /* 0 until it is sent. Its sequence number is its index plus 1. */
  bool is_accepted
}

Cell cells[CELL_COUNT];
Uplink uplinks[UPLINK_COUNT];
byte uplink_count, random_number, step_count;
bool sealed_epochs[16]; /* Each proxy process seals one downlink datagram, with the same number. */

/* The uplink message, whose copies are the uplink datagrams. Both name the home's gateway. */
bool has_home_delivered, has_partner_delivered;

/* A downlink request that the home's gateway has passed to the partner's. */
byte request_deadline; /* 0 until the partner's gateway has sent it to the phone. */
bool is_request_on_link, is_absence_on_link, is_reported_not_sent;
byte phone_time, reception_count;
bool is_remembered, is_forgotten;

hidden byte is_nonce_reused, delivery_count, is_first_reception, is_refusal_true;

#define CELL cells[cell]

inline replace_epoch() {
  CELL.generation++;
#ifdef WITHOUT_I1_RANDOM_BITS
  CELL.epoch = CELL.generation;
#else
  random_number++;
  CELL.epoch = random_number;
#endif
  CELL.next_sequence = 1;
  CELL.highest_accepted = 0
}

#ifdef WITHOUT_I4_OWN_CLOCK
#define FLOOR_TIME cells[HOME].time
#else
#define FLOOR_TIME CELL.time
#endif

#ifdef WITHOUT_I13_QUORUM_ACROSS_CELLS
#define QUORUM 1
#else
#define QUORUM UPLINK_COUNT
#endif

inline receive_uplink(index) {
#if !defined(ONLY_P3) && !defined(ONLY_P5)
  assert(!uplinks[index].is_accepted);
#endif
  uplinks[index].is_accepted = true;
  CELL.highest_accepted = index + 1;
  CELL.diverted_count++;
  has_home_delivered = has_home_delivered || cell == HOME;
  has_partner_delivered = has_partner_delivered || (cell == PARTNER && CELL.diverted_count >= QUORUM);
  delivery_count = has_home_delivered + has_partner_delivered;
#if !defined(ONLY_P3) && !defined(ONLY_P4)
  assert(delivery_count <= 1)
#endif
}

#define can_accept(index)                                                                  \
  (CELL.is_flow_resident && CELL.time < FLOW_EXPIRY && uplinks[index].epoch == CELL.epoch && \
   index >= CELL.highest_accepted)

proctype run_cell(byte cell) {
  do
  :: d_step { CELL.time < MAX_TIME -> CELL.time++ }
  :: d_step {
      CELL.time > 0 && step_count == 0 ->
      CELL.time = 0;
      step_count++;
#ifndef WITHOUT_I4_EPOCH_AT_STEP
      replace_epoch()
#endif
    }
  :: d_step { !CELL.has_record -> CELL.has_record = true } /* The copy, however late. */
  :: d_step { CELL.has_record && !CELL.is_flow_resident -> CELL.is_flow_resident = true }
  :: d_step { CELL.is_flow_resident -> CELL.is_flow_resident = false }
  :: d_step { !CELL.is_flow_resident && FLOOR_TIME >= FLOW_EXPIRY -> CELL.highest_accepted = 0 }
  :: d_step { can_accept(0) -> receive_uplink(0) }
  :: d_step { can_accept(1) -> receive_uplink(1) }
  :: d_step {
      CELL.is_flow_resident && CELL.next_sequence == 1 ->
      is_nonce_reused = sealed_epochs[CELL.epoch];
#if !defined(ONLY_P4) && !defined(ONLY_P5)
      assert(!is_nonce_reused);
#endif
      sealed_epochs[CELL.epoch] = true;
      CELL.next_sequence++
    }
  /* The phone sends through this cell, or follows its clock. */
  :: d_step { uplink_count < UPLINK_COUNT -> uplinks[uplink_count].epoch = CELL.epoch; uplink_count++ }
  :: d_step {
      phone_time = CELL.time;
      if
      :: is_remembered && phone_time >= request_deadline -> is_remembered = false; is_forgotten = true
      :: else
      fi
    }
  od
}

#ifdef WITHOUT_I8_FORGOTTEN_MESSAGES
#define IS_KNOWN is_remembered
#else
#define IS_KNOWN (is_remembered || is_forgotten)
#endif

#ifdef WITHOUT_P5_ANSWER_OF_OTHER_CELL
#define MAY_REPORT_NOT_SENT true /* After a timeout of the link. */
#else
#define MAY_REPORT_NOT_SENT is_absence_on_link
#endif

inline check_refusal() {
  is_refusal_true = !is_reported_not_sent || reception_count == 0;
  assert(is_refusal_true)
}

proctype run_request() {
  is_request_on_link = true;
  do
  :: d_step {
      is_request_on_link ->
      is_request_on_link = false;
      if
      :: cells[PARTNER].is_flow_resident -> request_deadline = cells[PARTNER].time + 1
      :: else -> is_absence_on_link = true
      fi
    }
  :: d_step { MAY_REPORT_NOT_SENT -> is_reported_not_sent = true; check_refusal() }
  /* The gateway retransmits it in new datagrams. */
  :: d_step {
      phone_time < request_deadline && !IS_KNOWN ->
      is_remembered = true;
      is_first_reception = reception_count == 0;
      assert(is_first_reception);
      reception_count++;
      check_refusal()
    }
  od
}

init {
  byte cell;
  atomic {
    cells[HOME].has_record = true;
    for (cell : 0 .. CELL_COUNT - 1) {
      replace_epoch();
      run run_cell(cell)
    }
    run run_request()
  }
}
