//! The process that runs a child's code, and the worker's end of the socket to it.
//!
//! It has a window and one [`Vcpu`], and does as it is told. It ends when the socket closes.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::{self, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::thread::{CpuSet, Pid, sched_setaffinity};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessellate_linux::Cluster;
use tessellate_sys::{
    self as sys, CounterAnswers, CpuTicker, Finding, Passage, Trap, Vcpu, Window,
};
use tessellate_types::{Addr, Page, Prot, Registers, Span, USER_SPACE, VectorState};

use crate::cores::Wake;
use crate::link::Link;
use crate::mailbox::Mailbox;
use crate::memory::Memory;

/// Nothing interrupts a run, so a signal or a checkpoint may wait this long for each thread.
const TIME_SLICE: Duration = Duration::from_millis(4);
/// Silence is counted in these, so that a pause of the worker itself is only one.
const LOOK: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
pub enum Order {
    Protect(Span, Prot),
    /// See [`Window::guard`].
    Guard(Span, Prot),
    Excuse(Page, Finding),
    Install {
        at: Addr,
        bytes: ByteBuf,
        writable: bool,
    },
    AllowStores(Span),
    Drop(Span),
    /// Answered with the bytes.
    Read(Span),
    /// Answered with [`Ran`].
    Run {
        state: Box<CpuState>,
        one_instruction: bool,
        clock_offset_ns: i64,
        /// What `rdtscp` must give, if not the real one.
        core: Option<u32>,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct CpuState {
    pub registers: Registers,
    pub vectors: VectorState,
}

#[derive(Serialize, Deserialize)]
pub struct Ran {
    pub trap: Trap,
    pub state: CpuState,
    pub cpu_time: Duration,
    /// The next instruction waits for a verdict on this.
    pub barred: Option<(Page, Finding)>,
}

/// One direction of a socket, which waits for as long as no checkpoint does.
struct Patient {
    /// Shared with the other direction, since node 0 may need a thousand.
    stream: Arc<UnixStream>,
    /// Only at the worker's end, where the stream has time-outs.
    node: Option<(&'static Link, &'static Memory)>,
}

impl Patient {
    fn persist<T>(&mut self, mut step: impl FnMut(&UnixStream) -> io::Result<T>) -> io::Result<T> {
        let mut waited = Duration::ZERO;
        loop {
            match (step(&self.stream), self.node) {
                (Err(error), Some((link, memory))) if error.kind() == io::ErrorKind::WouldBlock => {
                    waited = if memory.is_draining() { waited + LOOK } else { Duration::ZERO };
                    if waited >= link.mesh.limits().patience {
                        share_its_fate();
                    }
                }
                (outcome, _) => return outcome,
            }
        }
    }
}

impl Read for Patient {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.persist(|mut stream| stream.read(into))
    }
}

impl Write for Patient {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.persist(|mut stream| stream.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Socket {
    from: BufReader<Patient>,
    to: BufWriter<Patient>,
}

impl Socket {
    fn new(
        stream: UnixStream,
        node: Option<(&'static Link, &'static Memory)>,
    ) -> io::Result<Socket> {
        stream.set_read_timeout(node.map(|_| LOOK))?;
        stream.set_write_timeout(node.map(|_| LOOK))?;
        let stream = Arc::new(stream);
        let from = BufReader::new(Patient { stream: stream.clone(), node });
        Ok(Socket { from, to: BufWriter::new(Patient { stream, node }) })
    }

    /// It may not go before the next [`Socket::receive`].
    fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
        self.to.write_all(&bytes.len().to_ne_bytes())?;
        self.to.write_all(&bytes)
    }

    fn answers_soon(&mut self) -> io::Result<bool> {
        const SOON: Timespec = Timespec { tv_sec: 0, tv_nsec: 500_000 };
        self.to.flush()?;
        Ok(poll(&mut [PollFd::new(&self.from.get_ref().stream, PollFlags::IN)], Some(&SOON))? > 0)
    }

    fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        self.to.flush()?;
        let mut len = [0; size_of::<usize>()];
        self.from.read_exact(&mut len)?;
        let mut bytes = vec![0; usize::from_ne_bytes(len)];
        self.from.read_exact(&mut bytes)?;
        postcard::from_bytes(&bytes).map_err(io::Error::other)
    }
}

pub struct Runner {
    socket: Socket,
    process: process::Child,
    allowed: Vec<usize>,
    /// The core that it has been lent, and keeps to.
    core: Option<usize>,
}

impl Runner {
    pub fn start(link: &'static Link, memory: &'static Memory) -> Runner {
        let start = || -> io::Result<Runner> {
            // A start takes several descriptors for a moment, and there is room for one each.
            static STARTING: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
            let turn = STARTING.lock();
            let (ours, theirs) = UnixStream::pair()?;
            let mut command = Command::new("/proc/self/exe");
            command.arg("forked-child").stdin(OwnedFd::from(theirs)).stdout(Stdio::null());
            let socket = Socket::new(ours, Some((link, memory)))?;
            let allowed = sys::thread::allowed_cores()?;
            let mut runner = Runner { socket, process: command.spawn()?, allowed, core: None };
            drop((command, turn));
            runner.socket.send(&link.plan.cluster)?;
            runner.socket.receive::<Result<(), String>>()?.map_err(io::Error::other)?;
            Ok(runner)
        };
        start().unwrap_or_else(|error| link.fail(format!("fork: cannot start a child: {error}")))
    }

    pub fn tell(&mut self, order: Order) {
        self.socket.send(&order).unwrap_or_else(|_| share_its_fate());
    }

    pub fn ask<T: DeserializeOwned>(&mut self, mailbox: &Mailbox, order: Order) -> T {
        self.tell(order);
        // Most answers take far less time than either side would wait for a busy core.
        self.lend(Some(sys::thread::current_core()));
        let answer = match self.socket.answers_soon() {
            Ok(true) => self.socket.receive(),
            _ => {
                self.lend(None);
                mailbox.admission().without_core(Wake::Reply, || self.socket.receive())
            }
        };
        answer.unwrap_or_else(|_| share_its_fate())
    }

    fn lend(&mut self, core: Option<usize>) {
        if std::mem::replace(&mut self.core, core) != core {
            let cores = if core.is_some() { core.as_slice() } else { &self.allowed };
            let mut set = CpuSet::new();
            cores.iter().filter(|&&it| it < CpuSet::MAX_CPU).for_each(|&it| set.set(it));
            // It fails only if those have been taken from the job, and then the kernel chooses.
            let _ = sched_setaffinity(Some(Pid::from_child(&self.process)), &set);
        }
    }
}

/// The runner has been killed, or is paused while a checkpoint holds all threads for its sake. It has
/// stores that nobody else has, so to the job that is the loss of this node.
fn share_its_fate() -> ! {
    process::exit(1)
}

impl Drop for Runner {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// The runner's whole life. Its standard input is the socket.
pub fn serve_child() -> io::Result<()> {
    sys::interrupt::accept(false);
    sys::outsiders::ignore(&sys::outsiders::SIGNALS);
    sys::reserve_inherited()?;
    let mut socket = Socket::new(io::stdin().as_fd().try_clone_to_owned()?.into(), None)?;
    let core = Core::new(&socket.receive()?);
    socket.send(&core.as_ref().map(drop))?;
    socket.to.flush()?;
    let Ok(mut core) = core else { return Ok(()) };
    // Any error means that the worker has gone.
    while socket.receive().and_then(|order| core.obey(order, &mut socket)).is_ok() {}
    Ok(())
}

struct Core {
    window: Window,
    vcpu: Vcpu,
    /// `None` if the CPU's own will do.
    counter: Option<tessellate_types::CycleCounter>,
    clock_offset_ns: Arc<AtomicI64>,
    _ticker: CpuTicker,
}

impl Core {
    fn new(cluster: &Cluster) -> Result<Core, String> {
        let (window, vcpu) = (Window::reserve()?, Vcpu::new(&cluster.cpu_model));
        let counter = Some(cluster.counter).filter(|it| it.only_boot.is_none());
        let clock_offset_ns = Arc::<AtomicI64>::default();
        let _ticker = sys::vdso::open_gate(clock_offset_ns.clone(), cluster.realtime_at_zero)
            .and_then(|()| CpuTicker::for_this_thread(TIME_SLICE))
            .map_err(|error| error.to_string())?;
        Ok(Core { window, vcpu, counter, clock_offset_ns, _ticker })
    }

    fn obey(&mut self, order: Order, socket: &mut Socket) -> io::Result<()> {
        match order {
            Order::Protect(span, prot) | Order::Guard(span, prot) => {
                let set =
                    if let Order::Guard(..) = order { Window::guard } else { Window::set_prot };
                // Rights are asked for again as they are needed.
                if set(&self.window, span, prot).is_err() {
                    self.window.set_prot(USER_SPACE, Prot::NONE).map_err(io::Error::other)?;
                }
            }
            Order::Excuse(page, finding) => self.window.excuse(page, finding),
            Order::Install { at, bytes, writable } => self.window.install(at, &bytes, writable),
            Order::AllowStores(span) => self.window.unprotect(span),
            Order::Drop(span) => self.window.drop_pages(span),
            Order::Read(span) => {
                let mut bytes = ByteBuf::from(vec![0; span.len() as usize]);
                self.window.copy_out(span.start, &mut bytes);
                socket.send(&bytes)?;
            }
            Order::Run { state, one_instruction, clock_offset_ns, core } => {
                let answers = CounterAnswers { counter: self.counter, core: core.unwrap_or(0) };
                let traps = core.is_some() || self.counter.is_some();
                self.vcpu.set_counter_answers(traps.then_some(answers));
                self.clock_offset_ns.store(clock_offset_ns, Ordering::Release);
                socket.send(&self.run(*state, one_instruction))?;
            }
        }
        Ok(())
    }

    fn run(&mut self, CpuState { mut registers, vectors }: CpuState, one_instruction: bool) -> Ran {
        self.vcpu.set_vector_state(&vectors).expect("it came from this machine");
        let (rip, began) = (registers.rip, self.vcpu.kicker().cpu_time());
        let (trap, barred) = loop {
            let trap = match one_instruction {
                true => self.vcpu.step(&self.window, &mut registers),
                false => self.vcpu.run(&mut registers),
            };
            match trap {
                // A step is only one round of a repeated instruction.
                Trap::Stepped if one_instruction && registers.rip == rip => {}
                Trap::Fault(fault) => match self.window.pass_gate(fault, Addr(registers.rip)) {
                    Some(Passage::Turned) => {}
                    Some(Passage::Barred(page, it)) => break (Trap::Kicked, Some((page, it))),
                    // To guard it afresh would forget what is excused.
                    None if fault.fetch && self.window.is_at_gate(fault) => {
                        break (
                            Trap::Fault(sys::PageFault { cause: sys::Cause::Absent, ..fault }),
                            None,
                        );
                    }
                    None => break (trap, None),
                },
                trap => break (trap, None),
            }
        };
        let state = CpuState { registers, vectors: self.vcpu.vector_state() };
        Ran { trap, state, barred, cpu_time: self.vcpu.kicker().cpu_time() - began }
    }
}
