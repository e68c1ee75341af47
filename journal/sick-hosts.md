# Replacing sick hosts
