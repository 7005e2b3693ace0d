/*
 * The design that was not built: etcd is durable and holds the register state, and a guard stands beside it.
 *
 * Each commit is a compare-and-swap in etcd, and is then synced on a quorum of voters before anyone is told. A new
 * coordinator hears from a quorum, repairs an etcd that is behind, and syncs what it found before it goes on. A voter
 * takes any register state of a higher version, so only one register state of each version can reach a quorum. There are no ballots.
 *
 * The model is kind to this design. When a member of etcd votes from an old disk, etcd only goes back; it never has two
 * leaders, and never needs rebuilding. The voters have the register's seats, quorums and joint changes.
 *
 * After etcd has gone back, two coordinators may each have committed a register state of the same version. TIE says what a third
 * does on seeing both, if either may have been confirmed. With BALLOTS there is no tie, and this is Paxos.
 *
 * Planted mistakes: TRUST_A_MAJORITY_OF_DISKS, NO_JOINT_QUORUM.
 */

#include "disks.pml"

#define WAIT 0      /* for an operator, or a voter that may never return */
#define AS_ETCD 1   /* goes on from the one that etcd has */
#define NOT_ETCD 2  /* or from the other */
#ifndef TIE
#define TIE WAIT
#endif

RegisterState etcd, etcd_snapshot;
byte coordinator_key = 1, key_snapshot;

inline on_restart(n) { skip }
inline on_snapshot() {
  COPY(etcd_snapshot, etcd);
  key_snapshot = coordinator_key
}
inline on_old_disk() {
  COPY(etcd, etcd_snapshot);
  coordinator_key = key_snapshot;
  COPY(etcd_snapshot, nothing);
  key_snapshot = 0
}

/* Here a register state's `generation` is its author. */
#define IS(a, b) (a.version == b.version && a.generation == b.generation)
/* Whether a register state may be confirmed, now or later, although the voters `set` hold another of its version. */
#define VOTERS (register_state.outgoing != 0 -> register_state.outgoing : register_state.voters)
#define SEATS (register_state.outgoing != 0 -> register_state.outgoing_seats : register_state.seats)
#define MAY_WIN_AGAINST(set) (2 * SIZE(VOTERS & ~((set) & SAME_LIVES(SEATS, tally.lives))) > SIZE(VOTERS))

#ifdef BALLOTS
#define VERSION(serial) (self * 16 + (serial))
#define MAY_ASK(n) (promised[n] <= self)
#define MAY_SYNC(n) (promised[n] <= self)
#define PROMISE(n) promised[n] = self
#else
#define MAY_ASK(n) true
#define MAY_SYNC(n) (disk[n].version < register_state.version || IS(disk[n], register_state))
#define PROMISE(n) skip
#endif

inline ask(n) {
  d_step {
    HAS(register_state.voters | register_state.outgoing, n) && MAY_ASK(n) ->
    PROMISE(n);
    if
    :: disk[n].version > register_state.version ->
      COPY(register_state, disk[n]); COPY(rival, nothing); CLEAR(tally);
      holders = BIT(n); rival_holders = 0
    :: IS(disk[n], register_state) -> holders = holders | BIT(n)
    :: disk[n].version == register_state.version && disk[n].generation != register_state.generation ->
      COPY(rival, disk[n]); rival_holders = rival_holders | BIT(n)
    :: else
    fi;
    count(tally, n)
  }
}

inline sync(n) {
  d_step {
    n < NODES && MAY_SYNC(n) ->
    PROMISE(n);
    COPY(disk[n], register_state);
    count(tally, n)
  }
}

proctype coordinator(byte self) {
  RegisterState register_state, rival;
  Tally tally;
  byte holders, rival_holders, set;
  atomic {
    register_state.version = FIRST_VERSION;
    register_state.generation = 1;
    register_state.voters = FIRST;
    if
    :: self == 1 -> tally.heard = ALL; goto commit /* in charge from the start */
    :: else -> coordinator_key = self
    fi
  }

  do
  FOR_ANY_NODE(ask)
  :: atomic {
      QUORUM(register_state, tally) && coordinator_key == self ->
      if
#ifdef BALLOTS
      :: true -> register_state.version = VERSION(1)
#else
      :: etcd.version > register_state.version -> COPY(register_state, etcd) /* committed, and perhaps not synced yet */
      :: etcd.version <= register_state.version && rival.version == 0
      :: etcd.version <= register_state.version && rival.version != 0 ->
        if
        :: !MAY_WIN_AGAINST(holders)
        :: MAY_WIN_AGAINST(holders) && !MAY_WIN_AGAINST(rival_holders) -> COPY(register_state, rival)
        :: else ->
          if
          :: TIE == WAIT -> goto resigned
          :: TIE == AS_ETCD && IS(etcd, rival) || TIE == NOT_ETCD && !IS(etcd, rival) -> COPY(register_state, rival)
          :: else
          fi
        fi;
        register_state.version++;
        register_state.generation = self
#endif
      fi;
      COPY(etcd, register_state);
      COPY(rival, nothing); CLEAR(tally); holders = 0; rival_holders = 0;
      break
    }
  od;

agree:
  do
  FOR_ANY_NODE(sync)
  :: d_step { QUORUM(register_state, tally) -> confirm(register_state) }; break
  od;

commit:
  atomic {
    coordinator_key == self && IS(etcd, register_state) -> /* the compare-and-swap */
    if
    :: register_state.outgoing != 0 -> end_change(register_state)
    :: changes < CHANGES && lives != tally.lives -> CLEAR(tally); goto agree /* a heartbeat, which shows who has restarted */
    :: commits < COMMITS -> commits++; register_state.log = APPEND(register_state.log, self)
    :: changes < CHANGES && register_state.outgoing == 0 ->
      select(set : 1 .. ALL);
      if
      :: MAY_CHANGE(register_state, tally, set) -> begin_change(register_state, tally, set); set = 0
      :: else -> goto resigned
      fi
    fi;
    register_state.version++;
    register_state.generation = self;
    COPY(etcd, register_state);
    CLEAR(tally);
    goto agree
  }
resigned:
  skip
}

proctype faults() { cause_faults() }

init {
  atomic {
    etcd.version = FIRST_VERSION;
    etcd.generation = 1;
    etcd.voters = FIRST;
    for (i : 0 .. NODES - 1) {
      COPY(disk[i], etcd);
      promised[i] = 1
    }
    for (i : 1 .. WRITERS) { run coordinator(i) }
    run faults()
  }
}
