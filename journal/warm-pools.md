# Getting back to speed after a promotion
