//! Carrying out an atomic addition at its word's owner. The thread goes on only once that is done.

use tessellate_figures::Doing;
use tessellate_protocol::futex::{Answer, Op};
use tessellate_sys::{Addition, Cause, PageFault};
use tessellate_types::{Access, NodeId, Registers};

use super::{Faults, Parts};
use crate::mailbox::Mail;
use crate::messages::unpack;

/// `code` starts at the instruction that faulted. Returns whether that has been carried out.
pub fn try_add(
    faults: &mut Faults,
    registers: &mut Registers,
    fault: PageFault,
    code: &[u8],
) -> bool {
    let Parts { link, memory, stats, meter, .. } = *faults.parts;
    let place = match fault.cause {
        _ if fault.access != Access::Write || faults.is_forked_child() => return false,
        Cause::Absent => fault.addr,
        Cause::Parts { .. } => fault.addr.in_parts(),
        _ => return false,
    };
    let Some(addition) = Addition::decode(code, registers).filter(|it| it.word.start == fault.addr)
    else {
        return false;
    };
    let (page, extent, began) = (place.page(), place.page().extent(), link.now());
    let is_at_random = !link.plan.shortcuts.split_on_evidence;
    if faults.pace.is_hasty(began) && !is_at_random
        || faults.pinner.region_allowing(fault.addr, Access::Write, false).is_err()
    {
        return false;
    }

    let ticket = faults.mailbox.ticket();
    let is_sent = memory.with_actions(|actions| {
        let mut shard = memory.shard(extent);
        // With a copy here the owner would decline, and one that is on its way saves the trouble.
        let is_near =
            (shard.holdings(extent).held | shard.protocol.asked(extent)).contains(page.slot());
        let owner = match is_at_random {
            true if rand::random() => Some(NodeId(rand::random_range(0..link.plan.nodes))),
            false if shard.policy.contention.sends(page, began) && !is_near => {
                shard.policy.contention.counter(page).and_then(|counter| counter.owner)
            }
            _ => return false,
        };
        let add = Op::Add { amount: addition.amount(), len: addition.word.len() as u8 };
        shard.step(actions, |shard, host| shard.send_to_owner(host, ticket, place, add, owner));
        true
    });
    if !is_sent {
        return false;
    }
    let stalled =
        (faults.mailbox.status.stall(), faults.mailbox.status.show(Doing::FoughtPage, fault.addr));
    // Giving up could leave it done and not finished.
    let answer = unpack!(faults.mailbox.wait(), Mail::Futex(answer) => answer);
    drop(stalled);
    let ended = link.now();
    stats.remote_fault(ended.since(began));
    meter.iter().for_each(|meter| meter.on_repeat(ended.since(began)));

    let mut shard = memory.shard(extent);
    let counter = shard.policy.contention.counter(page);
    let Answer::Added { old, owner } = answer else {
        counter.into_iter().for_each(|counter| counter.on_doubt());
        return false;
    };
    if let Some(counter) = counter {
        counter.owner = Some(owner);
        counter.on_added(fault.addr, [old, addition.result(old)], [began, ended]);
    }
    stats.remote_additions.add(1);
    faults.pace.on_access([began, ended], link.plan.nodes);
    addition.finish(old, registers);
    true
}
