/*
 * Invariants I2, I4, I6 and I14 for one flow that several client processes use, one after the
 * other or at once. takeover.pml has the several proxies and workers, which share no epoch.
 *
 * Checked properties:
 *   P3  No (key, nonce) pair seals two datagrams.
 *   P4  No datagram is accepted twice, by the proxy or by any processes.
 *   R1  The validated client epoch's newest datagram is accepted, whatever other epochs have sent.
 *   R2  A process that ended before the current one was validated never replaces it.
 *
 * Process 0 made the handshake. Each other one has loaded the saved state, and its index is its
 * client epoch. Any counter may skip forward at any time, which covers every clock and every
 * SEQUENCE_FLOOR frame. The network keeps every datagram forever, and delivers any of them to any
 * receiver at any time.
 *
 * Defining one of the WITHOUT_ macros removes a part of an invariant. `model/verify` runs them all.
 */

/* Also bounds the uplink sequence numbers. */
#ifndef MAX_UPLINK_COUNT
#define MAX_UPLINK_COUNT 3
#endif
#ifndef MAX_DOWNLINK_COUNT
#define MAX_DOWNLINK_COUNT 1
#endif
#ifndef PROCESS_COUNT
#define PROCESS_COUNT 2
#endif
/* Bounds the total of proxy restarts, epoch changes and reopened routes. */
#ifndef MAX_FAULT_COUNT
#define MAX_FAULT_COUNT 1
#endif

#define NO_CLIENT 255

typedef Datagram {
  byte epoch;
  byte client_epoch;
  byte sequence;
  byte echo;       /* Downlink only. */
  byte token;      /* Of a challenge or a response; 0 if there is none. */
  bool is_accepted /* For P4; no protocol step reads it. */
}

/* A client epoch with its DenseReplayWindow. */
typedef Slot {
  byte client_epoch;
  byte highest;
  byte rejected_bitmap
}

typedef Process {
  byte next_sequence = 1;
  byte epoch = 1;
  byte min_echo = 1;
  byte accepted_bitmap;
  byte token;
  bool has_ended;
  bool is_obsolete /* For R2: it had ended when the current client epoch was validated. */
}

Datagram uplinks[MAX_UPLINK_COUNT], downlinks[MAX_DOWNLINK_COUNT];
byte uplink_count, downlink_count, fault_count;
Process processes[PROCESS_COUNT];

/* proxy::Worker, with its Flow and its entry of ClientEpochTable. */
byte epoch = 1, replay_floor, candidate_token;
Slot current, candidate;
bool has_accepted, has_path;
byte current_highest; /* For R1: of the datagrams that `current` itself has sent. */

hidden byte loop_index, is_nonce_reused, is_undisturbed, is_successor_kept;

#define get_maximum(left, right) (left > right -> left : right)
#define FLOW_HIGHEST get_maximum(current.highest, candidate.highest)
#define is_new(slot, number) !(slot.rejected_bitmap & (1 << number))

#ifdef WITHOUT_I2_CLIENT_EPOCH
#define has_same_uplink_key(datagram, client) true
#else
#define has_same_uplink_key(datagram, client) (datagram.client_epoch == client)
#endif

inline accept_datagram(received) {
#if !defined(ONLY_P3) && !defined(ONLY_R1) && !defined(ONLY_R2)
  assert(!received.is_accepted);
#endif
  received.is_accepted = true
}

/* The proxy. Its one downlink counter is `downlink_count`, as I2 has it in takeover.pml. */

#define open_slot(slot, owner, floor) \
  slot.highest = floor; slot.client_epoch = owner; slot.rejected_bitmap = (2 << slot.highest) - 2

#define add_sequence(slot, number) \
  slot.rejected_bitmap = slot.rejected_bitmap | (1 << number); \
  slot.highest = get_maximum(slot.highest, number)

inline load_flow() {
  open_slot(current, 0, replay_floor);
  open_slot(candidate, NO_CLIENT, 0);
  has_accepted = false;
  has_path = false;
  candidate_token = 0;
  current_highest = 0
}

inline reload_flow() {
#ifdef WITHOUT_I4_CANDIDATE_FLOOR
  replay_floor = current.highest;
#else
  replay_floor = FLOW_HIGHEST;
#endif
  load_flow()
}

inline promote_candidate() {
  loop_index = current.highest;
  current.client_epoch = candidate.client_epoch;
  current.highest = candidate.highest;
  current.rejected_bitmap = candidate.rejected_bitmap;
  current_highest = current.highest;
#ifdef WITHOUT_I4_REPLACED_FLOOR
  loop_index = 0;
#endif
  open_slot(candidate, NO_CLIENT, loop_index);
  candidate_token = 0
}

inline validate_path() {
  for (loop_index : 0 .. PROCESS_COUNT - 1) {
    processes[loop_index].is_obsolete =
        processes[loop_index].has_ended && loop_index != current.client_epoch
  }
#ifndef WITHOUT_I14_TOKEN_END
  candidate_token = 0;
#endif
  has_path = true
}

inline send_downlink(recipient, echoed_sequence, challenge_token) {
  downlinks[downlink_count].epoch = epoch;
  downlinks[downlink_count].client_epoch = recipient;
  downlinks[downlink_count].sequence = downlink_count + 1;
  downlinks[downlink_count].echo = echoed_sequence;
  downlinks[downlink_count].token = challenge_token;
  downlink_count++
}

#if defined(WITHOUT_I4_FLOW_FLOOR)
#define NEW_CLIENT_FLOOR 0
#elif defined(WITHOUT_I4_PREVIOUS_CANDIDATE)
#define NEW_CLIENT_FLOOR \
  (candidate.client_epoch == NO_CLIENT -> FLOW_HIGHEST : current.highest)
#else
#define NEW_CLIENT_FLOOR FLOW_HIGHEST
#endif

#if defined(WITHOUT_I14_CHALLENGE)
#define has_answer(datagram) true
#elif defined(WITHOUT_I14_NEW_TOKEN)
#define has_answer(datagram) (datagram.token != 0)
#else
#define has_answer(datagram) (datagram.token != 0 && datagram.token == candidate_token)
#endif

inline receive_from_current(input) {
  is_undisturbed = !has_path || input.sequence <= current_highest || is_new(current, input.sequence);
#if !defined(ONLY_P3) && !defined(ONLY_P4) && !defined(ONLY_R2)
  assert(is_undisturbed);
#endif
  if
  :: is_new(current, input.sequence) ->
    accept_datagram(input);
    add_sequence(current, input.sequence);
    current_highest = current.highest;
    has_accepted = true
  :: else
  fi
}

inline receive_from_other(input) {
  if
  :: input.client_epoch != candidate.client_epoch && input.sequence > NEW_CLIENT_FLOOR ->
    open_slot(candidate, input.client_epoch, NEW_CLIENT_FLOOR);
    candidate_token = 0
  :: else
  fi;
  if
  :: input.client_epoch == candidate.client_epoch && is_new(candidate, input.sequence) ->
    accept_datagram(input);
    add_sequence(candidate, input.sequence);
#ifdef WITHOUT_I14_OWN_WINDOW
    add_sequence(current, input.sequence);
#endif
    has_accepted = true;
    if
    :: !has_path -> promote_candidate()
    :: has_path && has_answer(input) ->
      is_successor_kept = !processes[input.client_epoch].is_obsolete;
#if !defined(ONLY_P3) && !defined(ONLY_P4) && !defined(ONLY_R1)
      assert(is_successor_kept);
#endif
      promote_candidate();
      validate_path()
    :: else
    fi
  :: else
  fi
}

#ifdef WITHOUT_I6_OWN_ECHO
#define CURRENT_ECHO FLOW_HIGHEST
#else
#define CURRENT_ECHO current.highest
#endif

proctype run_proxy() {
  byte chosen;
  do
  :: atomic {
      uplink_count > 0 ->
      select (chosen : 0 .. uplink_count - 1);
      d_step {
        if
        :: uplinks[chosen].epoch != epoch /* I3 */
        :: else ->
          if
          :: uplinks[chosen].client_epoch == current.client_epoch ->
            receive_from_current(uplinks[chosen])
          :: else -> receive_from_other(uplinks[chosen])
          fi
        fi;
        chosen = 0
      }
    }
  /* The current client epoch validates its first address, or a new one. */
  :: d_step { has_accepted -> validate_path() }
  :: d_step { has_accepted -> reload_flow() }
  :: d_step {
      has_accepted && downlink_count < MAX_DOWNLINK_COUNT ->
      loop_index = CURRENT_ECHO;
      send_downlink(current.client_epoch, loop_index, 0)
    }
  /* The token is random, so it differs from all earlier ones. */
  :: d_step {
      candidate.client_epoch != NO_CLIENT && downlink_count < MAX_DOWNLINK_COUNT ->
      candidate_token = downlink_count + 1;
      send_downlink(candidate.client_epoch, candidate.highest, candidate_token)
    }
  /* A new epoch of a running worker drops the floors and keeps the resident flow. */
  :: d_step { fault_count < MAX_FAULT_COUNT -> fault_count++; epoch++; replay_floor = 0 }
  :: d_step {
      fault_count < MAX_FAULT_COUNT -> fault_count++; epoch++; replay_floor = 0; load_flow()
    }
  od
}

/* A client process, with its route to the proxy. */

#define PROCESS processes[client]

#ifdef WITHOUT_I6_CLIENT_KEY
#define has_own_key(datagram) true
#else
#define has_own_key(datagram) (datagram.client_epoch == client)
#endif

inline send_uplink() {
  for (loop_index : 1 .. uplink_count) {
    is_nonce_reused = (uplinks[loop_index - 1].epoch == PROCESS.epoch &&
                       has_same_uplink_key(uplinks[loop_index - 1], client) &&
                       uplinks[loop_index - 1].sequence == PROCESS.next_sequence);
#if !defined(ONLY_P4) && !defined(ONLY_R1) && !defined(ONLY_R2)
    assert(!is_nonce_reused)
#endif
  }
  uplinks[uplink_count].epoch = PROCESS.epoch;
  uplinks[uplink_count].client_epoch = client;
  uplinks[uplink_count].sequence = PROCESS.next_sequence;
  uplinks[uplink_count].token = PROCESS.token;
  uplink_count++;
  PROCESS.next_sequence++
}

inline receive_downlink(input) {
  if
  :: has_own_key(input) && input.epoch == PROCESS.epoch && input.echo >= PROCESS.min_echo &&
     !(PROCESS.accepted_bitmap & (1 << input.sequence)) ->
    accept_datagram(input);
    PROCESS.accepted_bitmap = PROCESS.accepted_bitmap | (1 << input.sequence);
    PROCESS.token = input.token
  :: else
  fi
}

proctype run_process(byte client) {
  byte chosen;
  do
  :: d_step {
      !PROCESS.has_ended && uplink_count < MAX_UPLINK_COUNT &&
      PROCESS.next_sequence <= MAX_UPLINK_COUNT -> send_uplink()
    }
  :: d_step {
      !PROCESS.has_ended && PROCESS.next_sequence < MAX_UPLINK_COUNT -> PROCESS.next_sequence++
    }
  :: atomic {
      !PROCESS.has_ended && downlink_count > 0 ->
      select (chosen : 0 .. downlink_count - 1);
      d_step { receive_downlink(downlinks[chosen]); chosen = 0 }
    }
  /* A resync or a route list opens the proxy's epoch, possibly again. */
  :: d_step {
      !PROCESS.has_ended && (PROCESS.epoch != epoch || fault_count < MAX_FAULT_COUNT) ->
      fault_count = fault_count + (PROCESS.epoch == epoch);
      PROCESS.epoch = epoch;
      PROCESS.min_echo = PROCESS.next_sequence;
      PROCESS.accepted_bitmap = 0
    }
  :: d_step {
      !PROCESS.has_ended ->
      PROCESS.has_ended = true;
      PROCESS.next_sequence = 0;
      PROCESS.epoch = 0;
      PROCESS.min_echo = 0;
      PROCESS.accepted_bitmap = 0;
      PROCESS.token = 0
    }
  od
}

init {
  byte client;
  atomic {
    load_flow();
    run run_proxy();
    for (client : 0 .. PROCESS_COUNT - 1) { run run_process(client) }
  }
}
