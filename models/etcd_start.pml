/* Raft, with a member whose disk may be an old copy, started as src/node/etcd/start_rule.h says.
 *
 * The copy of member 0's disk is taken at any step, also while it is stopped. A call between two members is
 * one step, and may be put off for ever, so an old leader or candidate may act at any later time. Without CUT,
 * member 0 alone restarts, up to STARTS times. With CUT any of the others stop with it.
 * A member that is late or paused is one that takes no step. A member that joins as a new one stays out.
 *
 * Checked: every later leader has all that was committed, no commit undoes another, no two entries have the
 * same index and term, and, while the others keep running, no term has two leaders.
 */
#ifndef N
#define N 3
#endif
#ifndef TERMS /* At most 3. */
#define TERMS 2
#endif
#ifndef WRITES
#define WRITES 1
#endif
#ifndef STARTS
#define STARTS 1
#endif
#ifndef FIRST_CANDIDATE /* If it is set, only this member and the next ever stand. */
#define FIRST_CANDIDATE 0
#define LAST_CANDIDATE (N - 1)
#else
#define LAST_CANDIDATE (FIRST_CANDIDATE + 1)
#endif

#define MAJORITY (N / 2 + 1)
#define NOBODY 7
#define BIT(member) (1 << (member))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

/* A log is the terms of its entries, two bits each, with the last in the lowest. */
#define LENGTH(log) (((log) > 0) + ((log) > 3) + ((log) > 15) + ((log) > 63))
#define LAST_TERM(log) ((log) & 3)
#define FRESHNESS(log) (LAST_TERM(log) * 8 + LENGTH(log))
#define HAS(log, part) (LENGTH(log) >= LENGTH(part) && (log) >> 2 * (LENGTH(log) - LENGTH(part)) == (part))

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

byte term[N], vote[N] = NOBODY, log[N];
byte role[N], agreed[N]; /* Those who have voted for it, or have its last entry. */
byte running = BIT(N) - 1, waiting;
byte copy_term, copy_vote = NOBODY, copy_log;
byte barrier; /* The log that ends with it, once it is proposed. */
bool some_ran_on;
byte committed, led_terms, writes, starts;
hidden byte k;

#define IS_UP(member) (running & BIT(member))

inline follow(member, its_term) {
  if
  :: term[member] < its_term -> term[member] = its_term; vote[member] = NOBODY
  :: else
  fi;
  role[member] = FOLLOWER; agreed[member] = 0
}

inline stand(i) {
  term[i]++; vote[i] = i; role[i] = CANDIDATE; agreed[i] = BIT(i)
}

inline ask(i, j) {
  if
  :: term[j] < term[i] -> follow(j, term[i])
  :: else
  fi;
  if
  :: vote[j] == NOBODY && FRESHNESS(log[i]) >= FRESHNESS(log[j]) -> vote[j] = i; agreed[i] = agreed[i] | BIT(j)
  :: else
  fi;
  if
  :: COUNT(agreed[i]) >= MAJORITY ->
#ifndef CUT
    assert(!(led_terms & BIT(term[i])));
#endif
    assert(term[i] < LAST_TERM(committed) || HAS(log[i], committed));
    led_terms = led_terms | BIT(term[i]); role[i] = LEADER; agreed[i] = BIT(i)
  :: else
  fi
}

inline append(i) {
  log[i] = log[i] * 4 + term[i]; agreed[i] = BIT(i);
  for (k : 0 .. N - 1) { assert(k == i || !HAS(log[k], log[i])) }
  skip
}

inline replicate(i, j) {
  follow(j, term[i]);
  log[j] = log[i]; agreed[i] = agreed[i] | BIT(j);
  if
  :: COUNT(agreed[i]) >= MAJORITY && LAST_TERM(log[i]) == term[i] ->
    assert(HAS(log[i], committed) || HAS(committed, log[i]));
    committed = (HAS(committed, log[i]) -> committed : log[i])
  :: else
  fi
}

inline put_the_copy_back() {
  term[0] = copy_term; vote[0] = copy_vote; log[0] = copy_log
}

#ifdef BUG_NO_BARRIER
#define PASSED true
#elif defined(BUG_BARRIER_IS_ONLY_PROPOSED)
#define PASSED (barrier > 0 && COUNT(running) >= MAJORITY)
#elif defined(BUG_TRUST_A_COPY_TAKEN_WHILE_STOPPED)
#define PASSED (copy_was_stopped || barrier > 0 && HAS(committed, barrier))
bool copy_was_stopped;
#else
#define PASSED (barrier > 0 && HAS(committed, barrier))
#endif

#define IS_RIVAL(m) ((m) < N && role[(m) % N] != FOLLOWER && !HAS(log[(m) % N], barrier))
#ifdef BUG_IGNORE_RIVALS
#define HAS_RIVAL false
#else
#define HAS_RIVAL (IS_RIVAL(1) || IS_RIVAL(2) || IS_RIVAL(3) || IS_RIVAL(4))
#endif

/* choose_etcd_return() */
#define KEEPS_IDENTITY(m) (PASSED && (barrier == 0 || LAST_TERM(log[m]) <= LAST_TERM(barrier) && !HAS_RIVAL))

/* choose_etcd_move(), without the waits that only hold a start up. Of equal disks, either may go first. */
#define BALLOT(m) (term[m] * 2 + (vote[m] != NOBODY || LAST_TERM(log[m]) == term[m]))
#ifdef BUG_ANY_MAY_STAY_OUT
#define IS_STALER(o, m) (o != m && (waiting & BIT(o)) != 0)
#else
#define IS_STALER(o, m) (o != m && (waiting & BIT(o)) != 0 && FRESHNESS(log[o % N]) <= FRESHNESS(log[m]))
#endif
#ifdef BUG_COMPARE_ONLY_LOGS
#define KNOWS_NO_MORE(o, m) IS_STALER(o, m)
#else
#define KNOWS_NO_MORE(o, m) (IS_STALER(o, m) && BALLOT(o % N) <= BALLOT(m))
#endif
#define HOW_MANY(IS, m) (IS(0, m) + IS(1, m) + IS(2, m) + IS(3, m) + IS(4, m))
#ifdef BUG_DO_WITHOUT_A_LATE_MEMBER
#define RESUMES(m) (m < MAJORITY)
#elif defined(BUG_FORGET_A_CANDIDATE_THAT_RAN_ON)
#define RESUMES(m) (HOW_MANY(IS_STALER, m) >= N - MAJORITY)
#else
#define RESUMES(m) \
  (HOW_MANY(IS_STALER, m) >= N - MAJORITY && (N == 3 || !some_ran_on) || HOW_MANY(KNOWS_NO_MORE, m) > 0)
#endif

#define CALLS(i, j) \
  :: d_step { j < N && j != i && IS_UP(j) && role[i] == CANDIDATE && term[j % N] <= term[i] -> ask(i, j % N) } \
  :: d_step { j < N && j != i && IS_UP(j) && role[i] == LEADER && term[j % N] <= term[i] -> replicate(i, j % N) }

active [N] proctype member() {
end:
  do
  :: d_step { IS_UP(_pid) && _pid >= FIRST_CANDIDATE && _pid <= LAST_CANDIDATE && term[_pid] < TERMS -> stand(_pid) }
  :: d_step { role[_pid] == LEADER && writes < WRITES -> writes++; append(_pid) }
  :: d_step { role[_pid] == LEADER && waiting && barrier == 0 -> append(_pid); barrier = log[_pid] }
  :: d_step { (waiting & BIT(_pid)) && (running && KEEPS_IDENTITY(_pid) || RESUMES(_pid)) ->
       waiting = waiting & ~BIT(_pid); running = running | BIT(_pid) }
  CALLS(_pid, 0) CALLS(_pid, 1) CALLS(_pid, 2) CALLS(_pid, 3) CALLS(_pid, 4)
  od
}

active proctype faults() {
  bool has_copy;
end:
  do
  :: d_step { !has_copy ->
       has_copy = true; copy_term = term[0]; copy_vote = vote[0]; copy_log = log[0];
#ifdef BUG_TRUST_A_COPY_TAKEN_WHILE_STOPPED
       copy_was_stopped = !IS_UP(0)
#endif
     }
#ifdef CUT
  :: atomic { has_copy && starts == 0 ->
       starts++; put_the_copy_back(); waiting = 1;
       do
       :: waiting < BIT(N) - 1 -> waiting = waiting + 2
       :: break
       od;
       running = BIT(N) - 1 - waiting; some_ran_on = running > 0;
       d_step {
         for (k : 0 .. N - 1) {
           if
           :: !IS_UP(k) -> follow(k, 0)
           :: else
           fi
         }
         skip
       }
     }
#else
  :: atomic { IS_UP(0) && starts < STARTS ->
       starts++; running = running & ~1; waiting = 1; barrier = 0; follow(0, 0);
       if
       :: has_copy -> put_the_copy_back()
       :: skip
       fi
     }
#endif
  od
}
