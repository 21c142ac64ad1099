//! The ordinary sequences of failures that the manual lists, and some that try to keep two logical clocks running.

use crate::agenda::Host;
use crate::clocks::ClockModel;
use crate::dice::{Dice, millis};
use crate::faults::{HARMS, What, links};
use crate::scenario::Scenario;
use std::time::Duration;

/// Faults, each with when it strikes and how long it lasts.
pub struct Sequence(pub Vec<(Duration, What, Duration)>);

fn hosts(nodes: &[usize]) -> Vec<Host> {
    nodes.iter().copied().map(Host::Node).collect()
}

fn power_cut(nodes: &[usize]) -> What {
    What::Crash { hosts: hosts(nodes), silently: true }
}

/// Gateways reach both sides.
fn partition(one: &[usize], other: &[usize]) -> What {
    What::Cut([links(&hosts(one), &hosts(other)), links(&hosts(other), &hosts(one))].concat())
}

impl Sequence {
    pub fn draw(dice: &mut Dice, scenario: &Scenario) -> Self {
        let (count, first) = (scenario.founders, dice.roll(0..scenario.founders));
        let order = Vec::from_iter((0..count).map(|step| (first + step) % count));
        let (away, rest) = order.split_at(if scenario.replicas == 5 && dice.chance(0.5) { 2 } else { 1 });
        // The second fault comes at once, or after a demotion.
        let then = if dice.chance(0.5) { dice.up_to(millis(300)) } else { dice.span(5_000, 7_000) };
        let (down_for, away_for) = (dice.span(20, 500), then + dice.span(2_000, 6_000));
        let absence = match dice.roll(0..3) {
            0 => power_cut(away),
            1 if away.len() == 1 => What::Pause(Host::Node(away[0])),
            _ => partition(away, rest),
        };
        let mut faults = vec![(Duration::ZERO, absence, away_for)];
        if let ClockModel::Minority(faulty) = &scenario.clock_model {
            let error = dice.pick(&[-60, 60, 3600]) * 1_000_000;
            let stepped = scenario.nodes_on(dice.pick(faulty));
            faults.push((then, What::SetClocks(stepped.clone(), error), Duration::ZERO));
            faults.push((then + dice.span(1_500, 6_000), What::SetClocks(stepped, 0), Duration::ZERO));
        } else if dice.chance(0.2) {
            let restart = |(node, turn): (&usize, u32)| {
                (then + millis(900) * turn, What::Restart(Host::Node(*node)), down_for)
            };
            faults.extend(rest.iter().zip(0..).map(restart));
        } else {
            faults.push((then, power_cut(rest), down_for));
            if dice.chance(0.6) {
                faults.extend(Self::draw_defection(dice, away, rest, away_for));
            }
        }
        Self(faults)
    }

    /// Just as those that were away return, some of the rest forget what they can, and hear only them.
    fn draw_defection(
        dice: &mut Dice,
        away: &[usize],
        rest: &[usize],
        at: Duration,
    ) -> Vec<(Duration, What, Duration)> {
        let (defectors, loyal) = rest.split_at(dice.roll(1..=2).min(rest.len() - 1));
        let forgetting = match dice.chance(0.3) {
            true => What::HarmDisks(vec![defectors[0]], dice.pick(&HARMS)),
            false => power_cut(defectors),
        };
        let apart = partition(&[away, defectors].concat(), loyal);
        vec![(at, apart, dice.span(1_500, 4_000)), (at, forgetting, dice.span(20, 300))]
    }
}
