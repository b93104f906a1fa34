"""The fleet as an origin's main process knows it: sessions, and the roots of the relay trees."""
