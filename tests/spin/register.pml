/*
 * The design that is built: a Paxos register under etcd (src/keeper/protocol).
 *
 * No member of etcd starts on a disk that it finds, so within a generation etcd is a correct store, and is modelled as
 * one. A coordinator commits there, and the steward then writes that log to the witnesses.
 *
 * Planted mistakes: TRUST_A_MAJORITY_OF_DISKS, NO_JOINT_QUORUM, BREAK_PROMISES, ACCEPT_ENDED_GENERATIONS,
 * KEEP_EARLY_VOTES, FILL_EMPTY_DISKS_UNASKED, FILL_WITHOUT_A_NEW_VERSION.
 */

#include "disks.pml"

#ifndef IDLE_CALLS
#define IDLE_CALLS 0 /* 1: a steward calls on restarted nodes even with no change left to make; a much larger search */
#endif
#ifndef FOUNDINGS
#define FOUNDINGS 0 /* of etcd, after the first; at most 2 */
#endif

byte store[3];   /* by generation */
byte founded = 1; /* the generations that have been, as bits */
byte foundings;
byte noticed[4], vouched[4]; /* by steward: the empty disks that it knows of, and those that it may write to */
hidden byte writer;

inline on_restart(n) {
  for (writer : 1 .. WRITERS) {
    noticed[writer] = noticed[writer] & ~BIT(n);
    vouched[writer] = vouched[writer] & ~BIT(n)
  }
  skip /* A loop may not end a d_step. */
}
inline on_snapshot() { skip }
inline on_old_disk() { skip }

#define VERSION(ballot, serial) ((ballot) * 16 + (serial))

/* Campaign::count. On seeing a newer record or an empty disk, it asks again for the votes that it had. */
inline canvass(n) {
  d_step {
    HAS(record.witnesses | record.outgoing, n) && promised[n] <= ballot ->
    promised[n] = ballot;
    if
    :: disk[n].version > record.version ->
      COPY(record, disk[n]);
#ifndef KEEP_EARLY_VOTES
      CLEAR(tally)
#endif
    :: disk[n].version == 0 && !HAS(noticed[ballot], n) ->
      noticed[ballot] = noticed[ballot] | BIT(n);
#ifndef KEEP_EARLY_VOTES
      CLEAR(tally)
#endif
    :: else
    fi;
    count(tally, n)
  }
}

#ifdef BREAK_PROMISES
#define OBEYS(n) (disk[n].version <= record.version)
#else
#define OBEYS(n) (promised[n] <= ballot)
#endif
#ifdef FILL_EMPTY_DISKS_UNASKED
#define MAY_FILL(n) true
#else
#define MAY_FILL(n) HAS(vouched[ballot], n)
#endif

/* Witness::accept, and the status that follows the sync. */
inline write(n) {
  d_step {
    n < NODES && OBEYS(n) && (disk[n].version != 0 || MAY_FILL(n)) ->
    promised[n] = ballot;
    COPY(disk[n], record);
    count(tally, n)
  }
}

/*
 * Steward::heard and Peers::vouch. An empty disk is given the record only once a quorum holds a version that was made
 * after the disk was seen to be empty. That shows the steward to be in office, and voids the votes of the disk's last life.
 */
inline notice(n) {
  d_step {
    n < NODES && (changes < CHANGES || HAS(record.witnesses | record.outgoing, n)) &&
    disk[n].version == 0 && !HAS(noticed[ballot], n) ->
    noticed[ballot] = noticed[ballot] | BIT(n);
#ifndef FILL_WITHOUT_A_NEW_VERSION
    record.version++;
#endif
    CLEAR(tally)
  }
}

hidden Tally loyal;

inline vouch() {
  loyal.blank = noticed[ballot] & ~vouched[ballot];
  loyal.heard = tally.heard | loyal.blank;
  loyal.lives = tally.lives;
  for (i : 0 .. NODES - 1) {
    SET_LIFE(loyal.lives, i, (HAS(loyal.blank, i) -> LIFE(lives, i) : LIFE(tally.lives, i)))
  }
  if
  :: QUORUM(record, loyal) -> vouched[ballot] = noticed[ballot]
  :: else
  fi
}

proctype steward(byte ballot) {
  Record record;
  Tally tally;
  byte set;
  bool is_outdated;
  atomic {
    record.version = FIRST_VERSION; /* as old a record as there is */
    record.witnesses = FIRST;
    if
    :: ballot == 1 -> tally.heard = ALL; goto plan /* in office from the start */
    :: else
    fi
  }

  do
  FOR_ANY_NODE(canvass)
  :: d_step { QUORUM(record, tally) -> record.version = VERSION(ballot, 1); CLEAR(tally) }; break
  od;

agree:
  do
  FOR_ANY_NODE(write)
  FOR_ANY_NODE(notice)
  :: d_step { noticed[ballot] != vouched[ballot] -> vouch() }
  :: d_step {
      QUORUM(record, tally) ->
      assert(!is_outdated);
      confirm(record);
      if
      :: !HAS(founded, record.generation) ->
        founded = founded | BIT(record.generation);
        store[record.generation] = record.log
      :: else
      fi
    };
    break
  od;

plan: /* Steward::advance */
  atomic {
    if
    :: record.outgoing != 0 -> end_change(record)
    :: commits < COMMITS -> /* by the coordinator of the record's generation; earlier ones may have left more there */
      commits++;
      store[record.generation] = APPEND(store[record.generation], ballot);
      record.log = store[record.generation]
    :: record.log != store[record.generation] -> record.log = store[record.generation]
#ifdef ACCEPT_ENDED_GENERATIONS
    :: commits < COMMITS && record.generation > 0 -> commits++; store[0] = APPEND(store[0], ballot); record.log = store[0]
#endif
    /* A call with no new record, where it could matter: to learn who has restarted, or to prove its office. */
    :: (changes < CHANGES || IDLE_CALLS) && lives != tally.lives || !EXTENDS(record.log, confirmed) ->
      is_outdated = !EXTENDS(record.log, confirmed);
      CLEAR(tally);
      goto agree
    :: foundings < FOUNDINGS -> foundings++; record.generation++
    :: changes < CHANGES && record.outgoing == 0 ->
      select(set : 1 .. ALL);
      if
      :: MAY_CHANGE(record, tally, set) -> begin_change(record, tally, set); set = 0
      :: else -> goto resigned
      fi
    fi;
    record.version++;
    CLEAR(tally);
    goto agree
  }
resigned:
  skip
}

proctype faults() { cause_faults() }

init {
  atomic {
    for (i : 0 .. NODES - 1) {
      disk[i].version = FIRST_VERSION;
      disk[i].witnesses = FIRST;
      promised[i] = 1
    }
    for (i : 1 .. WRITERS) { run steward(i) }
    run faults()
  }
}
