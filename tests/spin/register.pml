/*
 * The design that is built: a Paxos register under etcd (src/keeper/protocol).
 *
 * No member of etcd starts on a disk that it finds, so within a generation etcd is a correct store, and is modelled as
 * one. A coordinator commits there, and the leader then writes that log to the voters.
 *
 * With SEARCH, a candidate whose quorum is in doubt first hears every node that is not gone. That is StateSearch when
 * the nodes answer or call in time. Without it, they do not.
 *
 * Planted mistakes: TRUST_A_MAJORITY_OF_DISKS, NO_JOINT_QUORUM, BREAK_PROMISES, ACCEPT_ENDED_GENERATIONS,
 * KEEP_EARLY_VOTES, FILL_EMPTY_DISKS_UNASKED, FILL_WITHOUT_A_NEW_VERSION, LEADER_TRUSTS_EMPTY_DISKS,
 * TRUST_A_RETURNER_BESIDE_A_SURVIVOR.
 */

#include "disks.pml"

#ifndef IDLE_CALLS
#define IDLE_CALLS 0 /* 1: a leader calls on restarted nodes even with no change left to make; a much larger search */
#endif
#ifndef BOOTSTRAPS
#define BOOTSTRAPS 0 /* of etcd, after the first; at most 2 */
#endif

#ifndef GONE
#define GONE 0 /* nodes that are destroyed with the first leader, and then named to `halo cluster recover` */
#endif

bool is_destroyed;
byte store[3];   /* by generation */
byte bootstrapped = 1; /* the generations that have been, as bits */
byte bootstraps;
byte noticed[4], vouched[4]; /* by leader: the empty disks that it knows of, and those that it may write to */
byte cleared[4];             /* and those that were empty during its search */
hidden byte writer;

inline on_restart(n) {
  for (writer : 1 .. WRITERS) {
    noticed[writer] = noticed[writer] & ~BIT(n);
    vouched[writer] = vouched[writer] & ~BIT(n);
    cleared[writer] = cleared[writer] & ~BIT(n)
  }
  skip /* A loop may not end a d_step. */
}
inline on_snapshot() { skip }
inline on_old_disk() { skip }

#define VERSION(ballot, serial) ((ballot) * 16 + (serial))

#define ANSWERS(n) (n < NODES && !(is_destroyed && HAS(GONE, n)))

/* Campaign::adopt */
inline strike_the_gone() {
  register_state.voters = register_state.voters & ~GONE;
  register_state.outgoing = register_state.outgoing & ~GONE
}

/* rests_on_empty_disk, of a tally that is a quorum; and Campaign::doubt */
#define WITH_REGISTER_STATE(set, tally) ((set) & tally.heard & ~tally.blank)
#define NEEDS_EMPTY(set, seats, tally) \
  ((set) != 0 && SIZE(WITH_REGISTER_STATE(set, tally)) < DISK_QUORUM(SIZE(set)) && \
   2 * SIZE(WITH_REGISTER_STATE(set, tally) & SAME_LIVES(seats, tally.lives)) <= SIZE(set))
#define HAS_RESTARTED(set, seats, tally) ((WITH_REGISTER_STATE(set, tally) & ~SAME_LIVES(seats, tally.lives)) != 0)
#define IN_EITHER_LIST(test, tally) \
  (test(register_state.voters, register_state.seats, tally) || test(register_state.outgoing, register_state.outgoing_seats, tally))
#ifdef SEARCH
#define RESTS_ON_EMPTY_DISK(tally) (IN_EITHER_LIST(NEEDS_EMPTY, tally) && IN_EITHER_LIST(HAS_RESTARTED, tally))
#define IN_DOUBT (GONE != 0 || RESTS_ON_EMPTY_DISK(tally))
#else
#define RESTS_ON_EMPTY_DISK(tally) false
#define IN_DOUBT false
#endif

/* StateSearch. It asks for no promise. */
inline search(n) {
  d_step {
    ANSWERS(n) && !HAS(searched, n) && IN_DOUBT && QUORUM(register_state, tally) ->
    if
    :: disk[n].version > register_state.version -> COPY(register_state, disk[n]); strike_the_gone(); CLEAR(tally); searched = 0
    :: else -> searched = searched | BIT(n)
    fi
  }
}

/* Campaign::count. On seeing a newer register state or an empty disk, it asks again for the votes that it had. */
inline vote_request(n) {
  d_step {
    HAS(register_state.voters | register_state.outgoing, n) && promised[n] <= ballot ->
    promised[n] = ballot;
    if
    :: disk[n].version > register_state.version ->
      COPY(register_state, disk[n]);
      strike_the_gone();
      searched = 0;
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
#define OBEYS(n) (disk[n].version <= register_state.version)
#else
#define OBEYS(n) (promised[n] <= ballot)
#endif
#ifdef FILL_EMPTY_DISKS_UNASKED
#define MAY_FILL(n) true
#else
#define MAY_FILL(n) HAS(vouched[ballot], n)
#endif

/* Voter::accept, and the status that follows the sync. */
inline write(n) {
  d_step {
    ANSWERS(n) && OBEYS(n) && (disk[n].version != 0 || MAY_FILL(n)) ->
    promised[n] = ballot;
    COPY(disk[n], register_state);
    count(tally, n)
  }
}

/*
 * Leader::heard and Peers::vouch. An empty disk is given the register state only once a quorum holds a version that was made
 * after the disk was seen to be empty. That shows the leader to be in charge, and voids the votes of the disk's last life.
 */
inline notice(n) {
  d_step {
    n < NODES && (changes < CHANGES || HAS(register_state.voters | register_state.outgoing, n)) &&
    disk[n].version == 0 && !HAS(noticed[ballot], n) ->
    noticed[ballot] = noticed[ballot] | BIT(n);
#ifndef FILL_WITHOUT_A_NEW_VERSION
    register_state.version++;
#endif
    CLEAR(tally)
  }
}

hidden Tally loyal;

/* Peers::is_trusted_quorum */
#ifdef LEADER_TRUSTS_EMPTY_DISKS
#define IS_TRUSTED(tally) true
#else
#define IS_TRUSTED(tally) (!RESTS_ON_EMPTY_DISK(tally) || (tally.blank & cleared[ballot]) != 0)
#endif

inline vouch() {
  loyal.blank = noticed[ballot] & ~vouched[ballot];
  loyal.heard = tally.heard | loyal.blank;
  loyal.lives = tally.lives;
  for (i : 0 .. NODES - 1) {
    SET_LIFE(loyal.lives, i, (HAS(loyal.blank, i) -> LIFE(lives, i) : LIFE(tally.lives, i)))
  }
  if
  :: QUORUM(register_state, loyal) && IS_TRUSTED(loyal) -> vouched[ballot] = noticed[ballot]
  :: else
  fi
}

proctype leader(byte ballot) {
  RegisterState register_state;
  Tally tally;
  byte set, searched;
  bool is_outdated;
  atomic {
    register_state.version = FIRST_VERSION; /* as old a register state as there is */
    register_state.voters = FIRST;
    if
    :: ballot == 1 -> tally.heard = ALL; goto plan /* in charge from the start */
    :: else -> GONE == 0 || is_destroyed; strike_the_gone()
    fi
  }

  do
  FOR_ANY_NODE(vote_request)
  FOR_ANY_NODE(search)
  :: d_step {
      QUORUM(register_state, tally) && (!IN_DOUBT || searched == (ALL & ~GONE)) ->
      cleared[ballot] = (IN_DOUBT -> tally.blank & SAME_LIVES(tally.lives, lives) : 0);
      register_state.version = VERSION(ballot, 1); CLEAR(tally); searched = 0
    };
    break
  od;

agree:
  do
  FOR_ANY_NODE(write)
  FOR_ANY_NODE(notice)
  :: d_step { noticed[ballot] != vouched[ballot] -> vouch() }
  :: d_step {
      QUORUM(register_state, tally) && !(is_destroyed && ballot == 1) ->
      assert(!is_outdated);
      confirm(register_state);
      if
      :: !HAS(bootstrapped, register_state.generation) ->
        bootstrapped = bootstrapped | BIT(register_state.generation);
        store[register_state.generation] = register_state.log
      :: else
      fi
    };
    break
  od;

plan: /* Leader::advance */
  atomic {
    if
    :: register_state.outgoing != 0 -> end_change(register_state)
    :: commits < COMMITS -> /* by the coordinator of the register state's generation; earlier ones may have left more there */
      commits++;
      store[register_state.generation] = APPEND(store[register_state.generation], ballot);
      register_state.log = store[register_state.generation]
    :: register_state.log != store[register_state.generation] -> register_state.log = store[register_state.generation]
#ifdef ACCEPT_ENDED_GENERATIONS
    :: commits < COMMITS && register_state.generation > 0 -> commits++; store[0] = APPEND(store[0], ballot); register_state.log = store[0]
#endif
    /* A call with no new register state, where it could matter: to learn who has restarted, or to prove its leadership. */
    :: (changes < CHANGES || IDLE_CALLS) && lives != tally.lives || !EXTENDS(register_state.log, confirmed) ->
      is_outdated = !EXTENDS(register_state.log, confirmed);
      CLEAR(tally);
      goto agree
    :: bootstraps < BOOTSTRAPS -> bootstraps++; register_state.generation++
    :: changes < CHANGES && register_state.outgoing == 0 ->
      select(set : 1 .. ALL);
      if
      :: MAY_CHANGE(register_state, tally, set) -> begin_change(register_state, tally, set); set = 0
      :: else -> goto resigned
      fi
    fi;
    register_state.version++;
    CLEAR(tally);
    goto agree
  }
resigned:
  skip
}

proctype faults() { cause_faults() }

/* What only the destroyed nodes knew is lost whatever is done, so another must have all that was confirmed. */
#define OUTLIVES(n) (n < NODES && !HAS(GONE, n) && disk[n].version >= confirmed_version)
proctype destruction() {
  d_step { OUTLIVES(0) || OUTLIVES(1) || OUTLIVES(2) || OUTLIVES(3) || OUTLIVES(4) -> is_destroyed = true }
}

init {
  atomic {
    for (i : 0 .. NODES - 1) {
      disk[i].version = FIRST_VERSION;
      disk[i].voters = FIRST;
      promised[i] = 1
    }
    for (i : 1 .. WRITERS) { run leader(i) }
#if GONE
    run destruction();
#endif
    run faults()
  }
}
