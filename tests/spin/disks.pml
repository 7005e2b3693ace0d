/*
 * What both designs share: nodes, their disks and faults, quorums, and what must hold.
 *
 * There are no channels. A writer's step is one node's handling of one request, at any time after it was sent, and the
 * writer acts on the answer at any time after that. So every delay, loss, pause and partition is some order of steps.
 *
 * A *log* is the sequence of all commits, one digit for each. A commit stands for a new epoch, an event, a
 * submission or an order to delete. Whatever is confirmed must extend all that was confirmed before. So no epoch is
 * used twice, no step is announced twice, nothing confirmed is lost, and no deposed writer announces or deletes.
 */

#ifndef NODES
#define NODES 3 /* at most 5 */
#endif
#ifndef FIRST
#define FIRST 7 /* the first voters, as a set of bits */
#endif
#ifndef WRITERS
#define WRITERS 2
#endif
#ifndef COMMITS
#define COMMITS 2 /* at most 3 */
#endif
#ifndef CHANGES
#define CHANGES 0 /* of the voters; seating a restarted one is a change too */
#endif
#ifndef NEXT
#define NEXT 0 /* the voters after a change; 0 for any two or more */
#endif
#ifndef RESTARTS
#define RESTARTS 0 /* with a sound disk; a power cut everywhere counts as one */
#endif
#ifndef OLD
#define OLD 0 /* restarts with an old disk */
#endif
#ifndef EMPTY
#define EMPTY 0 /* and with an empty one */
#endif
#ifndef AT_ONCE
#define AT_ONCE 1 /* how many bad disks there may be that have not yet been seated again */
#endif

#define BIT(n) (1 << (n))
#define HAS(set, n) ((set) >> (n) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define ALL (BIT(NODES) - 1)
#define FOR_ANY_NODE(step) :: step(0) :: step(1) :: step(2) :: step(3) :: step(4)

/* Incarnations are packed, three bits for each node. */
#define LIFE(lives, n) ((lives) >> (3 * (n)) & 7)
#define SET_LIFE(lives, n, life) lives = lives & ~(7 << (3 * (n))) | (life) << (3 * (n))
#define SAME(a, b, n) ((LIFE(a, n) == LIFE(b, n)) << (n))
#define SAME_LIVES(a, b) (SAME(a, b, 0) | SAME(a, b, 1) | SAME(a, b, 2) | SAME(a, b, 3) | SAME(a, b, 4))

#define APPEND(log, digit) ((log) * 4 + (digit))
#define EXTENDS(log, start) ((log) == (start) || (log) / 4 == (start) || (log) / 16 == (start) || (start) == 0)

#define FIRST_VERSION 17 /* sixteen times the ballot, plus the serial */

typedef RegisterState {
  byte version; /* 0 on an empty disk */
  byte generation;
  byte log;
  byte voters, outgoing;
  short seats, outgoing_seats
}

#define COPY(to, from) \
  to.version = from.version; to.generation = from.generation; to.log = from.log; \
  to.voters = from.voters; to.outgoing = from.outgoing; \
  to.seats = from.seats; to.outgoing_seats = from.outgoing_seats

/* Who has answered a writer, who of them had an empty disk, and from which lives. */
typedef Tally {
  byte heard, blank;
  short lives
}

#define CLEAR(tally) tally.heard = 0; tally.blank = 0; tally.lives = 0

inline count(tally, n) {
  tally.heard = tally.heard | BIT(n);
  tally.blank = tally.blank & ~BIT(n) | (disk[n].version == 0) << n;
  SET_LIFE(tally.lives, n, LIFE(lives, n))
}

/* As is_quorum in src/keeper/protocol/register_state.cpp. */
#ifdef TRUST_A_MAJORITY_OF_DISKS
#define DISK_QUORUM(size) ((size) / 2 + 1)
#else
#define DISK_QUORUM(size) ((size) <= 2 -> (size) : (size) - (size) / 2 + 1)
#endif
#ifdef TRUST_A_RETURNER_BESIDE_A_SURVIVOR
#define SEATED(set, seats, tally) (((set) & tally.heard & SAME_LIVES(seats, tally.lives)) != 0 -> (set) & tally.heard : 0)
#else
#define SEATED(set, seats, tally) ((set) & tally.heard & SAME_LIVES(seats, tally.lives))
#endif
#ifdef EMPTY_DISKS_OUTVOTE
#define MAY_COUNT_EMPTY(set, seats, tally) true
#else
#define MAY_COUNT_EMPTY(set, seats, tally) (((set) & ~tally.heard) == 0)
#endif
#define QUORUM_OF(set, seats, tally) \
  (2 * SIZE(SEATED(set, seats, tally)) > SIZE(set) || \
   SIZE((set) & tally.heard & ~tally.blank) + (((set) & tally.blank) != 0 && MAY_COUNT_EMPTY(set, seats, tally)) >= \
     DISK_QUORUM(SIZE(set)))
#ifdef NO_JOINT_QUORUM
#define QUORUM(register_state, tally) QUORUM_OF(register_state.voters, register_state.seats, tally)
#else
#define QUORUM(register_state, tally) \
  (QUORUM_OF(register_state.voters, register_state.seats, tally) && \
   (register_state.outgoing == 0 || QUORUM_OF(register_state.outgoing, register_state.outgoing_seats, tally)))
#endif

RegisterState disk[5];
byte promised[5]; /* on the disk too */
short lives;

byte confirmed_version;
byte confirmed; /* the longest log that anyone has been told of */
byte commits, changes, restarts, old_disks, empty_disks;
byte behind;   /* nodes with a bad disk that have not been seated since */
byte released; /* drained nodes that have not been wiped yet */

RegisterState snapshot;
byte snapshot_promised, snapshot_node = 255;
hidden RegisterState nothing;
hidden byte i;

/* A quorum holds the register state, so its writer tells clients and nodes. */
inline confirm(register_state) {
  assert(EXTENDS(register_state.log, confirmed) || register_state.version < confirmed_version);
  assert(EXTENDS(register_state.log, confirmed) || EXTENDS(confirmed, register_state.log));
  if
  :: EXTENDS(register_state.log, confirmed) -> confirmed = register_state.log
  :: else
  fi;
  confirmed_version = (register_state.version > confirmed_version -> register_state.version : confirmed_version);
  if
  :: register_state.outgoing == 0 ->
    behind = behind & ~(register_state.voters & SAME_LIVES(register_state.seats, lives));
#ifdef WIPE_DRAINED
    released = FIRST & ~register_state.voters & SAME_LIVES(0, lives)
#endif
  :: else
  fi
}

/* Begins a change to the voters `set`. Those that have just answered are seated as they are now. */
#define MAY_CHANGE(register_state, tally, set) \
  (changes < CHANGES && register_state.outgoing == 0 && (NEXT == 0 -> SIZE(set) >= 2 : (set) == NEXT) && \
   ((set) & ~(register_state.voters | tally.heard)) == 0 && \
   ((set) != register_state.voters || ((set) & tally.heard & ~SAME_LIVES(register_state.seats, tally.lives)) != 0))

inline begin_change(register_state, tally, set) {
  changes++;
  register_state.outgoing = register_state.voters;
  register_state.outgoing_seats = register_state.seats;
  register_state.voters = set;
  for (i : 0 .. NODES - 1) {
    SET_LIFE(register_state.seats, i, HAS(set, i) * (HAS(tally.heard, i) -> LIFE(tally.lives, i) : LIFE(register_state.seats, i)))
  }
}

inline end_change(register_state) {
  register_state.outgoing = 0;
  register_state.outgoing_seats = 0
}

inline restart(n) {
  SET_LIFE(lives, n, LIFE(lives, n) + 1);
  on_restart(n)
}

inline wipe(n) {
  COPY(disk[n], nothing);
  promised[n] = 0;
  restart(n)
}

#ifdef ONE_SNAPSHOT /* a smaller search: only the first node's disk goes back, and to the start */
#define MAY_SNAPSHOT(n) (n == 0 && commits + changes == 0 && disk[0].version == FIRST_VERSION && promised[0] == 1)
#else
#define MAY_SNAPSHOT(n) (n < NODES)
#endif
#define MAY_GO_BACK(n) (n < NODES && SIZE(behind | BIT(n)) <= AT_ONCE)

inline strike(n) {
  if
  :: d_step { n < NODES && restarts < RESTARTS -> restarts++; restart(n) }
  :: d_step {
      MAY_SNAPSHOT(n) && old_disks < OLD && snapshot_node == 255 ->
      snapshot_node = n; snapshot_promised = promised[n]; COPY(snapshot, disk[n]); on_snapshot()
    }
  :: d_step {
      snapshot_node == n && MAY_GO_BACK(n) ->
      old_disks++; behind = behind | BIT(n);
      COPY(disk[n], snapshot); promised[n] = snapshot_promised; on_old_disk();
      COPY(snapshot, nothing); snapshot_promised = 0; snapshot_node = 255;
      restart(n)
    }
  :: d_step { empty_disks < EMPTY && MAY_GO_BACK(n) -> empty_disks++; behind = behind | BIT(n); wipe(n) }
  :: d_step { HAS(released, n) -> released = released & ~BIT(n); wipe(n) }
  fi
}

/* The model defines on_restart, on_snapshot and on_old_disk. */
inline cause_faults() {
  do
  FOR_ANY_NODE(strike)
  :: d_step { restarts < RESTARTS -> restarts++; for (i : 0 .. NODES - 1) { restart(i) } }
  od
}
