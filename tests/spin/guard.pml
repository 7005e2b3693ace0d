/*
 * The design that was not built: etcd is durable and holds the record, and a guard stands beside it.
 *
 * Each commit is a compare-and-swap in etcd, and is then synced on a quorum of witnesses before anyone is told. A new
 * coordinator hears from a quorum, repairs an etcd that is behind, and syncs what it found before it goes on. A witness
 * takes any record of a higher version, so only one record of each version can reach a quorum. There are no ballots.
 *
 * The model is kind to this design. When a member of etcd votes from an old disk, etcd only goes back; it never has two
 * leaders, and never needs rebuilding. The witnesses have the register's seats, quorums and joint changes.
 *
 * After etcd has gone back, two coordinators may each have committed a record of the same version. TIE says what a third
 * does on seeing both, if either may have been confirmed. With BALLOTS there is no tie, and this is Paxos.
 *
 * Planted mistakes: TRUST_A_MAJORITY_OF_DISKS, NO_JOINT_QUORUM.
 */

#include "disks.pml"

#define WAIT 0      /* for an operator, or a witness that may never return */
#define AS_ETCD 1   /* goes on from the one that etcd has */
#define NOT_ETCD 2  /* or from the other */
#ifndef TIE
#define TIE WAIT
#endif

Record etcd, etcd_snapshot;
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

/* Here a record's `generation` is its author. */
#define IS(a, b) (a.version == b.version && a.generation == b.generation)
/* Whether a record may be confirmed, now or later, although the witnesses `set` hold another of its version. */
#define VOTERS (record.outgoing != 0 -> record.outgoing : record.witnesses)
#define SEATS (record.outgoing != 0 -> record.outgoing_seats : record.seats)
#define MAY_WIN_AGAINST(set) (2 * SIZE(VOTERS & ~((set) & SAME_LIVES(SEATS, tally.lives))) > SIZE(VOTERS))

#ifdef BALLOTS
#define VERSION(serial) (self * 16 + (serial))
#define MAY_ASK(n) (promised[n] <= self)
#define MAY_SYNC(n) (promised[n] <= self)
#define PROMISE(n) promised[n] = self
#else
#define MAY_ASK(n) true
#define MAY_SYNC(n) (disk[n].version < record.version || IS(disk[n], record))
#define PROMISE(n) skip
#endif

inline ask(n) {
  d_step {
    HAS(record.witnesses | record.outgoing, n) && MAY_ASK(n) ->
    PROMISE(n);
    if
    :: disk[n].version > record.version ->
      COPY(record, disk[n]); COPY(rival, nothing); CLEAR(tally);
      holders = BIT(n); rival_holders = 0
    :: IS(disk[n], record) -> holders = holders | BIT(n)
    :: disk[n].version == record.version && disk[n].generation != record.generation ->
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
    COPY(disk[n], record);
    count(tally, n)
  }
}

proctype coordinator(byte self) {
  Record record, rival;
  Tally tally;
  byte holders, rival_holders, set;
  atomic {
    record.version = FIRST_VERSION;
    record.generation = 1;
    record.witnesses = FIRST;
    if
    :: self == 1 -> tally.heard = ALL; goto commit /* in office from the start */
    :: else -> coordinator_key = self
    fi
  }

  do
  FOR_ANY_NODE(ask)
  :: atomic {
      QUORUM(record, tally) && coordinator_key == self ->
      if
#ifdef BALLOTS
      :: true -> record.version = VERSION(1)
#else
      :: etcd.version > record.version -> COPY(record, etcd) /* committed, and perhaps not synced yet */
      :: etcd.version <= record.version && rival.version == 0
      :: etcd.version <= record.version && rival.version != 0 ->
        if
        :: !MAY_WIN_AGAINST(holders)
        :: MAY_WIN_AGAINST(holders) && !MAY_WIN_AGAINST(rival_holders) -> COPY(record, rival)
        :: else ->
          if
          :: TIE == WAIT -> goto resigned
          :: TIE == AS_ETCD && IS(etcd, rival) || TIE == NOT_ETCD && !IS(etcd, rival) -> COPY(record, rival)
          :: else
          fi
        fi;
        record.version++;
        record.generation = self
#endif
      fi;
      COPY(etcd, record);
      COPY(rival, nothing); CLEAR(tally); holders = 0; rival_holders = 0;
      break
    }
  od;

agree:
  do
  FOR_ANY_NODE(sync)
  :: d_step { QUORUM(record, tally) -> confirm(record) }; break
  od;

commit:
  atomic {
    coordinator_key == self && IS(etcd, record) -> /* the compare-and-swap */
    if
    :: record.outgoing != 0 -> end_change(record)
    :: changes < CHANGES && lives != tally.lives -> CLEAR(tally); goto agree /* a heartbeat, which shows who has restarted */
    :: commits < COMMITS -> commits++; record.log = APPEND(record.log, self)
    :: changes < CHANGES && record.outgoing == 0 ->
      select(set : 1 .. ALL);
      if
      :: MAY_CHANGE(record, tally, set) -> begin_change(record, tally, set); set = 0
      :: else -> goto resigned
      fi
    fi;
    record.version++;
    record.generation = self;
    COPY(etcd, record);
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
    etcd.witnesses = FIRST;
    for (i : 0 .. NODES - 1) {
      COPY(disk[i], etcd);
      promised[i] = 1
    }
    for (i : 1 .. WRITERS) { run coordinator(i) }
    run faults()
  }
}
