//! When a trial begins, and on how many nodes.

use super::{BACK_OFF, Controller, LASTING_WEIGHT, MOVE, Window};
use crate::placement::phases::{Phase, Start, recognise};
use crate::placement::room::Room;
use crate::placement::scouts::{Scouts, scouts_for};
use crate::placement::shortfall::Shortfall;
use crate::placement::speed::WORTHWHILE;
use crate::placement::{Reading, Sample, WINDOW};

/// A new phase must reach this many times the debt in age. With less, short programs of many
/// phases lost a quarter of their time.
const DEBT_WEIGHT: f64 = 4.0;
/// Any crowd is taken to have work for this many nodes.
const FEW_NODES: usize = 4;
/// Scouts may misjudge a phase. Each party stakes more than the last, and after so many all threads may go.
const MOST_SCOUTINGS: i32 = 4;

impl Controller {
    pub(super) fn spread_if_crowded(
        &mut self,
        all: &Sample,
        room: Room,
    ) -> Option<(usize, String)> {
        // A team that is still being made may turn out to need scouts.
        let [now, last, earlier] = self.window.threads;
        let is_growing =
            self.width == 1 && now > last && last > earlier && self.window.seconds < 1.0;
        if self.window.seconds < WINDOW.as_secs_f64() || is_growing {
            return None;
        }
        let window = std::mem::take(&mut self.window);
        let (threads, cores) = (window.demand / window.seconds, self.cores(self.width));
        // Once they are spread, threads that wait for pages will want cores too. One may be their parent.
        let threads = if self.width > 1 { threads.max(all.busy.into()) } else { threads };
        let is_crowded =
            if self.width > 1 { threads > cores + 1.0 } else { threads >= WORTHWHILE * cores };
        if !is_crowded {
            return None;
        }
        let is_enough = |&width: &usize| self.cores(width) + 1.0 >= threads.max(all.busy.into());
        let filled = (self.width + 1..self.nodes.len()).find(is_enough).unwrap_or(self.nodes.len());
        let (width, start) = match (self.width, room.narrowest) {
            (1, _) if self.has_brief_teams() => return None,
            (1, 1) => (filled, Some(Start::OneNode)),
            (1, few) => (few, Some(Start::Paging)),
            (width, few @ 2..) if (width + 1..=self.nodes.len()).contains(&(2 * few)) => {
                (filled.max(2 * few), Some(Start::FewNodes))
            }
            _ => (filled, None),
        };
        let may_go = start.is_none_or(|start| self.begin_trial_if_due(&window, width, all, start));
        let reason = format!("{threads:.0} threads want {cores} cores");
        may_go.then(|| match &self.scouts {
            Some(scouts) => (2, format!("{reason}, so {} go ahead as scouts", scouts.threads)),
            None => (width, reason),
        })
    }

    fn begin_trial_if_due(
        &mut self,
        crowded: &Window,
        width: usize,
        all: &Sample,
        start: Start,
    ) -> bool {
        // Threads that queue for a mutex are moved too, but promise nothing.
        let wanted = (crowded.demand / crowded.seconds / self.cores(1)).ceil() as usize;
        let hoped = if start == Start::OneNode { width.min(wanted.max(FEW_NODES)) } else { width };
        let urgency = self.urgency(hoped) / self.urgency(self.width);
        // A large team must not pay for the failure of another that shares some of its code.
        let site = scouts_for(all.busy, &self.nodes).and(self.sites.latest());
        let Some(index) = recognise(&mut self.phases, &crowded.spots, start, site) else {
            return false;
        };
        if index > 0 && self.phases[index].age == 0.0 && self.phases[index].tried_at.is_none() {
            self.filling.input = all.owned_bytes as f64;
        }
        let was_tried = |phase: &Phase| phase.start == Start::Paging && phase.tried_at.is_some();
        let is_first_overflow = start == Start::Paging && !self.phases.iter().any(was_tried);
        // Where there is much to win, one bad phase must not hold up the next for long.
        let haste = if self.tried.is_some() { (urgency / 2.0).max(1.0) } else { 1.0 };
        let work = crowded.seconds * self.gauge.useful() / self.cores(1);
        let phase = &mut self.phases[index];
        let has_gained = phase.savings / 2.0 + phase.gain > 0.0;
        let is_known = has_gained && phase.scoutings == 0;
        // If scouts have failed, a phase of a few seconds is not worth the moves of all its threads.
        // A longer one has its first trial of all, however few parties it has had.
        phase.lasted += work;
        let all_moves = MOVE * f64::from(all.movable);
        let is_long = phase.lasted >= LASTING_WEIGHT * all_moves;
        let parties = if is_long && !phase.was_spread { 1 } else { MOST_SCOUTINGS };
        let scouts = scouts_for(all.busy, &self.nodes)
            .filter(|_| start == Start::OneNode && !is_known && phase.scoutings < parties);
        let moves = |threads: u32| MOVE * f64::from(threads) / haste.sqrt();
        let first_wait = moves(scouts.unwrap_or(all.movable)) * urgency
            + scouts.map_or(DEBT_WEIGHT, |_| 1.0) * self.debt / haste.powi(2);
        phase.age += crowded.seconds * urgency;
        // Scouts are often wrong, so they rest no longer on a small cluster than on a large one.
        let back_off = if phase.scoutings > 0 { BACK_OFF.min(2.0 * urgency) } else { BACK_OFF };
        let was_just_gathered = std::mem::take(&mut self.was_just_gathered);
        let is_due = match phase.tried_at {
            // The heap has just outgrown the node, and every thread may soon be waiting for room.
            None if is_first_overflow => true,
            None => phase.age >= first_wait,
            Some(_) if has_gained => {
                phase.age = 0.0;
                true
            }
            // The job ran into it while spread, which was as good as another trial.
            Some(_) if was_just_gathered => {
                phase.tried_at = Some(phase.age);
                false
            }
            Some(then) => phase.age - then >= then.max(back_off * -phase.gain),
        };
        let has_failed = scouts.is_none() && phase.scoutings > 0;
        let is_due = if has_failed { is_long } else { is_due };
        let is_due = is_due && (scouts.is_none() || self.unpaid <= 0.0);
        if is_due {
            phase.scoutings = scouts.map_or(0, |_| phase.scoutings + 1);
            phase.was_spread |= scouts.is_none();
            let (useful_before, wait) = (self.gauge.useful(), moves(all.movable) / 4.0);
            self.scouts = scouts.map(|threads| Scouts {
                threads,
                width,
                useful_before,
                wait,
                all_moves,
                lasted: phase.lasted,
                ..Scouts::default()
            });
            self.begin_trial(index);
            self.speed_before = (start == Start::FewNodes).then_some(self.recent_speed.max(1.0));
        }
        is_due
    }

    /// The layout that should follow theirs, once that is known.
    pub(super) fn hear_scouts(&mut self, now: &Reading, room: Room) -> Option<(usize, String)> {
        let is_behind = self.shortfall.exceeds(self.stake(&now.all));
        let scouts = self.scouts.as_ref()?;
        self.phases[self.tried?].lasted += now.seconds * scouts.useful_before / self.cores(1);
        let cores = [1, scouts.width].map(|width| self.cores(width));
        let call = match room.fits_one() {
            true => scouts.call(now, cores, self.outlay.link_rate(), is_behind),
            false => Some("the heap has outgrown the first node".into()),
        };
        if let Some(reason) = call {
            let phase = &mut self.phases[self.tried?];
            (self.shortfall, phase.scoutings, phase.was_spread) = (Shortfall::default(), 0, true);
            return Some((scouts.width.max(room.narrowest), reason));
        }
        let reason = match now.all.busy < 2 * scouts.threads {
            true => "the crowd that sent the scouts has gone".into(),
            false => is_behind.then(|| scouts.excuse())?,
        };
        let moves = 2.0 * MOVE * f64::from(scouts.threads);
        self.unpaid = moves - self.end_trial();
        Some((1, reason))
    }
}
