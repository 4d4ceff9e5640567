//! The state that a guest process's threads share, kept on the launching machine.
