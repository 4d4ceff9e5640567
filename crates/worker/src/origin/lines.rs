//! The node's [`Line`]s to a launcher on the same machine. A thread takes one for each call.

use parking_lot::Mutex;
use serde::Serialize;
use tessellate_net::{Line, Mesh};

/// Each costs both ends two descriptors, and the launcher a thread. Further calls use the mesh.
const MOST_LINES: usize = 64;

pub struct Lines {
    mesh: Mesh,
    state: Mutex<State>,
}

struct State {
    /// The last is the most likely to have its thread still awake.
    idle: Vec<Line>,
    may_open: usize,
}

impl Lines {
    pub fn new(mesh: Mesh) -> Lines {
        // The program may take three quarters of the descriptors, and a checkpoint needs half of the rest.
        let may_open = MOST_LINES.min(tessellate_sys::limits::descriptors() as usize / 64);
        Lines { mesh, state: Mutex::new(State { idle: Vec::new(), may_open }) }
    }

    /// Returns the line that has taken the message, if one is free and the message fits.
    pub fn send(&self, message: &impl Serialize) -> Option<Line> {
        let mut line = self.take()?;
        if line.send(message).is_ok() {
            return Some(line);
        }
        self.put_back(line);
        None
    }

    fn take(&self) -> Option<Line> {
        let mut state = self.state.lock();
        if let Some(line) = state.idle.pop() {
            return Some(line);
        }
        state.may_open = state.may_open.checked_sub(1)?;
        drop(state);
        self.mesh.open_line().inspect_err(|_| self.state.lock().may_open = 0).ok()
    }

    pub fn put_back(&self, line: Line) {
        self.state.lock().idle.push(line);
    }
}
