# The second bug round
