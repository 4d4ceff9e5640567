//! How messages come and go.
//!
//! A [`peer`]'s message is handled in the [`inbox`], unless it is [`postponed`] or left to the
//! [`porters`]. What follows from it is sent as [`errands`]. The [`relay`] is this node's place in
//! the launcher's tree, over which a [`query`] travels too.

pub mod errands;
pub mod inbox;
pub mod peer;
pub mod porters;
pub mod postponed;
pub mod query;
pub mod relay;
