//! Authenticated, encrypted connections between nodes.
