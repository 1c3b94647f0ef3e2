//! Decides which steps of the pool begin next. It starts nothing, and reads no clock.

use std::cmp::Reverse;
use std::collections::BTreeSet;

/// Steps that compute take turns on a core at no cost but memory, and each leaves cores idle near its end.
const COMPUTING_STEPS_PER_CORE: usize = 2;

/// How a step shares the machine.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// It has real timeouts, so a busy neighbour is a fault that it did not ask for. Its cores are reserved.
    Timed,
    /// It only computes, and others wait for it.
    Build,
    /// It only computes.
    Computing,
}

/// What the pool knows of a step before that step runs.
#[derive(Clone, Debug)]
pub struct Step {
    pub name: String,
    pub kind: Kind,
    pub cores: usize,
    /// Roughly how long it takes on 32 cores. This only orders the steps.
    pub seconds: u32,
    /// The steps that must have passed, and the products that must have been made.
    pub needs: Vec<String>,
    /// What it makes on the way, such as each program of a build.
    pub products: Vec<String>,
}

impl Step {
    pub fn gives(&self, need: &String) -> bool {
        self.name == *need || self.products.contains(need)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Waiting,
    Running,
    Ended,
}

/// The steps' states. A step is known by its place in the list.
pub struct Schedule {
    steps: Vec<Step>,
    states: Vec<State>,
    longest_first: Vec<usize>,
    made: BTreeSet<String>,
    cores: usize,
}

impl Schedule {
    pub fn new(mut steps: Vec<Step>, cores: usize) -> Self {
        steps.iter_mut().for_each(|step| step.cores = step.cores.min(cores));
        let mut longest_first = Vec::from_iter(0..steps.len());
        longest_first.sort_by_cached_key(|&index| Reverse(seconds_to_the_end(&steps, &steps[index])));
        Self { states: vec![State::Waiting; steps.len()], steps, longest_first, made: BTreeSet::new(), cores }
    }

    pub fn step(&self, index: usize) -> &Step {
        &self.steps[index]
    }

    pub fn handle_product(&mut self, product: String) {
        self.made.insert(product);
    }

    pub fn handle_end(&mut self, index: usize, passed: bool) {
        self.states[index] = State::Ended;
        self.made.extend(passed.then(|| self.steps[index].name.clone()));
    }

    /// Returns the steps that begin now.
    pub fn begin_next(&mut self) -> Vec<usize> {
        let mut begun = self.admit(&[Kind::Build, Kind::Computing], COMPUTING_STEPS_PER_CORE * self.cores);
        let kept_for_computing = match (self.in_use(&[Kind::Build]), self.in_use(&[Kind::Computing])) {
            (0, 0) => 0,
            (0, _) => self.cores.div_ceil(16),
            _ => self.cores.div_ceil(2),
        };
        begun.extend(self.admit(&[Kind::Timed], self.cores - kept_for_computing));
        begun
    }

    /// A step that has to wait for room holds up the shorter ones, which could otherwise keep it out to the end.
    fn admit(&mut self, kinds: &[Kind], cores_max: usize) -> Vec<usize> {
        let mut begun = Vec::new();
        for index in self.longest_first.clone() {
            let step = &self.steps[index];
            let is_ready = self.states[index] == State::Waiting && self.lack(step).is_none();
            if is_ready && kinds.contains(&step.kind) && step.cores <= cores_max {
                if self.in_use(kinds) + step.cores > cores_max {
                    break;
                }
                self.states[index] = State::Running;
                begun.push(index);
            }
        }
        begun
    }

    pub fn reserved_cores(&self) -> usize {
        self.in_use(&[Kind::Timed])
    }

    pub fn is_idle(&self) -> bool {
        !self.states.contains(&State::Running)
    }

    /// Each step that has not begun, with something that it lacks.
    pub fn held_up(&self) -> impl Iterator<Item = (&Step, &String)> {
        self.steps_in(State::Waiting).filter_map(|step| Some((step, self.lack(step)?)))
    }

    fn lack<'a>(&self, step: &'a Step) -> Option<&'a String> {
        step.needs.iter().find(|need| !self.made.contains(*need))
    }

    fn in_use(&self, kinds: &[Kind]) -> usize {
        self.steps_in(State::Running).filter(|step| kinds.contains(&step.kind)).map(|step| step.cores).sum()
    }

    fn steps_in(&self, state: State) -> impl Iterator<Item = &Step> {
        self.steps.iter().zip(&self.states).filter(move |(_, it)| **it == state).map(|(step, _)| step)
    }
}

/// The step's own time, and that of the longest chain of steps that wait for it.
fn seconds_to_the_end(steps: &[Step], step: &Step) -> u32 {
    let waiting = steps.iter().filter(|other| other.needs.iter().any(|need| step.gives(need)));
    step.seconds + waiting.map(|other| seconds_to_the_end(steps, other)).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::Kind::*;
    use super::*;

    fn step(name: &str, kind: Kind, cores: usize, seconds: u32, needs: &[&str]) -> Step {
        let needs = needs.iter().map(|need| need.to_string()).collect();
        Step { name: name.into(), kind, cores, seconds, needs, products: vec![format!("part of {name}")] }
    }

    #[test]
    fn the_longest_chain_begins_first() {
        let steps = vec![
            step("long", Computing, 4, 50, &[]),
            step("short", Computing, 4, 20, &[]),
            step("build", Build, 4, 10, &[]),
            step("test", Computing, 4, 45, &["build"]),
        ];
        let mut schedule = Schedule::new(steps, 4);
        assert_eq!(schedule.begin_next(), [2, 0]);
        schedule.handle_end(2, true);
        assert_eq!(schedule.begin_next(), [3]);
    }

    #[test]
    fn a_step_begins_once_its_program_is_made_and_never_if_the_build_fails_first() {
        let steps = vec![
            step("build", Build, 1, 1, &[]),
            step("early", Computing, 1, 1, &["part of build"]),
            step("late", Computing, 1, 1, &["build"]),
        ];
        let mut schedule = Schedule::new(steps, 4);
        assert_eq!(schedule.begin_next(), [0]);
        schedule.handle_product("part of build".into());
        assert_eq!(schedule.begin_next(), [1]);
        schedule.handle_end(0, false);
        assert!(schedule.begin_next().is_empty());
        assert_eq!(Vec::from_iter(schedule.held_up().map(|(step, _)| step.name.as_str())), ["late"]);
    }

    #[test]
    fn timed_steps_share_no_core_and_leave_half_to_a_build() {
        let mut steps = vec![step("build", Build, 8, 1, &[]), step("whole", Timed, 100, 9, &[])];
        steps.extend([3, 2, 1].map(|seconds| step("part", Timed, 2, seconds, &[])));
        let mut schedule = Schedule::new(steps, 8);
        assert_eq!((schedule.begin_next(), schedule.reserved_cores()), (vec![0, 2, 3], 4));
        schedule.handle_end(0, true);
        schedule.handle_end(2, true);
        assert!(schedule.begin_next().is_empty(), "the last part must not keep the longer step out");
        schedule.handle_end(3, true);
        assert_eq!((schedule.begin_next(), schedule.reserved_cores()), (vec![1], 8));
    }

    #[test]
    fn every_step_runs_on_any_machine_and_computing_always_has_a_core() {
        for cores in 1..=33 {
            let kinds = [Timed, Build, Computing].into_iter().cycle();
            let mut steps = vec![step("build", Build, 16, 1, &[])];
            steps.extend((1..40).zip(kinds).map(|(n, kind)| step("any", kind, n, n as u32 % 7, &["build"][..n % 2])));
            let (mut schedule, mut running, mut ended) = (Schedule::new(steps, cores), Vec::new(), 0);
            loop {
                running.extend(schedule.begin_next());
                assert!(schedule.reserved_cores() + schedule.in_use(&[Build, Computing]).min(1) <= cores);
                if schedule.is_idle() {
                    break;
                }
                schedule.handle_end(running.remove(ended % running.len()), true);
                ended += 1;
            }
            assert_eq!(ended, 40, "on {cores} cores");
        }
    }
}
